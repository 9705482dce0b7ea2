//go:build linux && acceptance

package e2e

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// verify/packaging gives these.
var (
	installedProgram = flag.String("pages.program", "", "an installed tenure to follow the pages with, in place of this build")
	installedDeploy  = flag.String("pages.deploy", "", "the folder that has its haproxy.cfg")
)

// retrying is a reader's patience: it runs a command until its output matches a pattern.
const retrying = `expect() {
	for ((deadline = SECONDS + 60; SECONDS < deadline; )); do
		printed=$(eval "$1" 2>&1 | tr -d '"\r' | tr -s ' \t\n' ' ')
		[[ $printed =~ $2 ]] && return
		sleep 0.1
	done
	tail -n 20 ./*log ./*/*log >&2
	echo "$1 has printed: $printed" >&2
	exit 1
}
`

// followPage types a page's commands into one shell, in a checkout that has only what they need, and namespaces of its own.
// Each command that shows its output must come to print that, but for the numbers that stand alone.
// The reader is the user nobody, since PostgreSQL refuses root. A sequel is in the page's form, and goes on where that ends.
func followPage(t *testing.T, page string, sequel ...string) {
	script := "set -e\n" + retrying
	quote := func(text string) string { return "'" + strings.ReplaceAll(text, "'", `'\''`) + "'" }
	text := string(must(os.ReadFile(filepath.Join(root, page)))) + strings.Join(sequel, "\n")
	for _, block := range regexp.MustCompile("(?s)```(sh|console)\n(.*?)```").FindAllStringSubmatch(text, -1) {
		switch {
		case strings.Contains(block[2], "apt-get"): // `make acceptance` has done that.
		case block[1] == "sh":
			script += block[2]
		default:
			for _, step := range strings.Split("\n"+block[2], "\n$ ")[1:] {
				command, shown, _ := strings.Cut(step, "\n")
				words := strings.Fields(strings.ReplaceAll(shown, `"`, ""))
				for i, word := range words {
					words[i] = regexp.MustCompile(`^[1-9]\d*$`).ReplaceAllString(regexp.QuoteMeta(word), "[1-9][0-9]*")
				}
				script += fmt.Sprintf("expect %s %s\n", quote(command), quote("(^| )"+strings.Join(words, " ")+" $"))
			}
		}
	}
	checkout := must(os.MkdirTemp("", "tenure-page-"))
	t.Cleanup(func() { check(t, os.RemoveAll(checkout)) })
	const prepare = `mkdir bin; cp "$1" bin/tenure; cp -r "$2" deploy; chown -R nobody .; ip link set lo up; mount -t tmpfs none /dev/shm
		setpriv --reuid nobody --regid nogroup --clear-groups bash -c "$3"; exit` // This shell reaps the orphans.
	cmd := exec.Command("unshare", "--net", "--ipc", "--pid", "--fork", "--kill-child", "--mount-proc",
		"sh", "-ec", prepare, "sh", cmp.Or(*installedProgram, must(os.Executable())), cmp.Or(*installedDeploy, filepath.Join(root, "deploy")), script)
	cmd.Dir, cmd.Env = checkout, []string{"PATH=" + os.Getenv("PATH"), "HOME=" + checkout, "TMPDIR=" + checkout, asTenure + "=1"}
	if !start(t, cmd).Wait().Success() {
		t.Errorf("%s does not work as it is written", page)
	}
}

func TestAcceptanceRedisPage(t *testing.T) {
	t.Parallel()
	followPage(t, "docs/use/redis.md")
}

func TestAcceptancePostgresPage(t *testing.T) {
	t.Parallel()
	// Then a standby loses its data and cannot be rebuilt, and the other two servers crash. All three must answer.
	followPage(t, "docs/use/postgresql.md", "```console",
		`$ tenure lease move orders db-1 >/dev/null && sql "select count(*) = 2 from pg_stat_replication where state = 'streaming'"`, "t", "```",
		"```sh", `lost=$(head -1 db-2/data/postmaster.pid); mv db-2/data db-2/lost; chmod a-w db-2; kill -9 $lost`,
		`kill -9 $(head -qn 1 db-[13]/data/postmaster.pid)`, "```",
		"```console", `$ sql "select pg_is_in_recovery()"`, "f", `$ sql "update greetings set greeting = greeting returning greeting"`, "hello", "UPDATE 1", "```")
}

func TestAcceptanceMariaDBPage(t *testing.T) {
	t.Parallel()
	followPage(t, "docs/use/mariadb.md")
}
