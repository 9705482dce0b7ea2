//go:build linux

package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func saved(t *testing.T, text string) string {
	path := filepath.Join(t.TempDir(), "tenure.yaml")
	check(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func TestAddressesMayLackPortsAndHaveCommasAndSpaces(t *testing.T) {
	c := newCluster(t)
	var hosts []string
	for _, n := range []string{"1", "2", "3", "4"} {
		hosts = append(hosts, c.subnet+n)
		launch(t, nil, "serve", "--name=s"+n, "--data-dir", t.TempDir(), "--listen", c.subnet+n, "--snapshot-rate=500 MiB/s", "--log-limit=2GiB").prints(`serving.*:7400`)
	}
	tenure := func(args ...string) *process {
		return launch(t, []string{"TENURE_TIMEOUT=" + patience.String(), "TENURE_SERVERS=" + strings.Join(hosts, ", ") + "\r"}, args...)
	}
	tenure("cluster", "init", hosts[0]+","+hosts[1]+",", hosts[2]+":7400").succeeds(`s1 +` + hosts[0] + `:7400`)
	tenure("cluster", "replace", hosts[0], hosts[3]).succeeds("the voters are s2 s3 s4")
}

func TestAMistypedValueIsRefusedWithItsCause(t *testing.T) {
	t.Parallel()
	env := []string{"TENURE_NAME=s", "TENURE_DATA_DIR=" + t.TempDir(), "TENURE_DIR=" + t.TempDir(), "TENURE_SERVERS=" + anotherCluster(t).subnet + "1"}
	for line, cause := range map[string]string{
		"serve --log-limit=2":            "--log-limit is 2 bytes.*2GiB",
		"serve --snapshot-rate=500":      "--snapshot-rate is 500 bytes.*500MiB",
		"serve --log-limit=1,5GiB":       "the comma",
		"serve --log-limit=-1GiB":        "cannot be negative",
		"serve --watch-rate=1Gbit":       "not a size in bytes",
		"serve --election-timeout=100":   "not a duration with its unit",
		"serve --advertise=https://a":    "--advertise.*a URL",
		"certs init --lifetime=-1h":      "would have expired already",
		"health --servers=a:74000":       "up to 65535",
		"cluster reshape a  c":           "an argument is empty",
		"hold orders, users --node=db-1": "put only spaces between shards",
	} {
		launch(t, env, strings.Split(line, " ")...).fails(cause)
	}
}

func TestAFlagComesBeforeAVariableAndThatBeforeTheConfigurationFile(t *testing.T) {
	c := newCluster(t)
	m := &member{cluster: c, host: c.subnet + "1"}
	c.servers = []*member{m}
	file := saved(t, "\ufeff# As Notepad saves it.\r\nname: file\r\nzone: 01\r\nadvertise: file\r\ndata_dir: "+t.TempDir()+"\r\nlisten: "+m.address()+
		"\r\nservers:\r\n  - "+m.address()+"\r\ntimeout: 1s\r\njson: yes\r\n")
	m.process = launch(t, []string{"TENURE_CONFIG=" + file, "TENURE_NAME=variable", "TENURE_ADVERTISE=variable"}, "serve", "--name=flag")
	s := m.describe().Server
	equal(t, []string{s.Name, s.Address, s.Zone}, []string{"flag", "variable:17400", "01"})
	health := launch(t, nil, "health", "--config", file)
	health.fails(m.address())
	matches(t, health.stdout.String(), `^{"health":"unavailable"`)
}

func TestABadVariableIsRefusedOnlyIfNoFlagOverridesIt(t *testing.T) {
	t.Parallel()
	env := []string{"TENURE_TIMEOUT=5"}
	launch(t, env, "version").fails("TENURE_TIMEOUT")
	launch(t, env, "version", "--timeout=1s").succeeds()
	launch(t, env, "scribe", "promote").succeeds() // As `tenure hold` starts it.
}

func TestATildeIsTheHomeFolderInAFileAVariableAndAFlag(t *testing.T) {
	t.Parallel()
	home, here := t.TempDir(), t.TempDir()
	initCerts := func(variable string, flags ...string) *process {
		cmd := exec.Command(must(os.Executable()), append([]string{"certs", "init"}, flags...)...)
		cmd.Dir, cmd.Env = here, []string{asTenure + "=1", "HOME=" + home, variable}
		return start(t, cmd)
	}
	initCerts("TENURE_CONFIG=" + saved(t, "dir: ~/file")).succeeds()
	initCerts("TENURE_DIR=~/variable").succeeds()
	initCerts("TENURE_DIR=unused", "--dir=~/flag").succeeds()
	equal(t, [2]int{len(must(os.ReadDir(home))), len(must(os.ReadDir(here)))}, [2]int{3, 0})
	initCerts("TENURE_DIR=~ann/certs").fails("another user's home")
	check(t, os.MkdirAll(here+"/~/old", 0o700))
	initCerts("TENURE_DIR=~/old").fails("the folder named ~")
}

func TestATildeIsTheHomeFolderInAListOfServers(t *testing.T) {
	c, home := newCluster(t).founded(), t.TempDir()
	check(t, os.WriteFile(home+"/list", []byte(strings.Join(addresses(c.servers[:3]), "\n")), 0o600))
	cmd := exec.Command(must(os.Executable()), "lease", "list", "--timeout=30s")
	cmd.Env = []string{asTenure + "=1", "HOME=" + home, "TENURE_CONFIG=" + saved(t, "discovery: file:~/list")}
	start(t, cmd).succeeds()
}

func TestAMistakeInTheConfigurationFileIsRefusedByLine(t *testing.T) {
	t.Parallel()
	for text, cause := range map[string]string{
		"name: a\ndatadir: b":       `line 2: "datadir" is not a flag`,
		"zone: a\nzone: b":          "line 2: zone was already set on line 1",
		"zone: a\n---\nzone: b":     "line 3: zone was already set",
		"certs:":                    "line 1: certs has no value",
		"certs: [a, b]":             "line 1 .* has a list",
		"TENURE_NAME=a":             "line 1: write each setting in YAML",
		"name: a\n\tzone: b":        "line 2.*tab",
		"timeout: 5":                "--timeout.*not a duration",
		"old-servers-stopped: true": "is not a flag that a file may set",
		"accept-loss: true":         "is not a flag that a file may set",
	} {
		launch(t, nil, "version", "--config", saved(t, text)).fails(cause)
	}
	launch(t, nil, "version", "--config", t.TempDir()+"/missing").fails("missing: no such file")
	launch(t, nil, "version", "--config", saved(t, "# Nothing yet.\n")).succeeds()
	launch(t, []string{"TENURE_CONFIG=" + saved(t, "broken")}, "scribe", "promote").succeeds() // As `tenure hold` starts it.
}

func TestHealthSaysWhetherTheClusterServesAndWhetherAServerMayBeStopped(t *testing.T) {
	c := newCluster(t).steady().founded()
	eventually(t, "all to be well", func() bool { return c.tenure("health", "--strict").exitCode() == 0 })
	_, followers := c.roles()
	followers[0].kill()
	eventually(t, "the loss to be noticed", func() bool {
		return strings.Contains(c.tenure("health").succeeds().stdout.String(), "degraded\n  "+followers[0].name+" is not heard from")
	})
	c.tenure("health", "--strict").fails("degraded")
	followers[1].kill()
	health := c.tenure("health", "--timeout=1s")
	health.fails("The majority is lost.*1 of those must come back")
	matches(t, health.stdout.String(), "^unavailable")

	launch(t, nil, "health", "--timeout=1s", "--discovery=file:"+saved(t, strings.Join(addresses(c.servers), "\n"))).fails("The majority is lost")
	launch(t, nil, "health", "--timeout=1s", "--discovery=file:"+saved(t, "")).fails("the source names no server")
}

func TestAShellIsToldHowALineMayGoOn(t *testing.T) {
	t.Parallel()
	launch(t, nil, "completion", "bash").succeeds("-C tenure tenure")
	launch(t, []string{"COMP_LINE=tenure cluster resh"}).succeeds(`^reshape\n$`)
	launch(t, []string{"COMP_LINE=tenure serve --wit"}).succeeds(`^--witness-dir\n$`)
}
