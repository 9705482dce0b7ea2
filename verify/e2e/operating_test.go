//go:build linux

package e2e

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

func TestHealthAndStatusFollowTheLossOfServers(t *testing.T) {
	c := newCluster(t).steady().secured().founded()
	c.settles(c.servers...)
	leader, others := c.roles()
	c.tenure("health", "--strict").succeeds(`^healthy\n$`)

	others[0].kill()
	eventually(t, "the leader to miss a voter", func() bool { return c.status().Tolerates == 0 })
	c.tenure("health", "--json").succeeds(`"health":"degraded"`, "one more failure")
	c.tenure("health", "--strict").fails("degraded")

	others[1].kill()
	lost := fmt.Sprintf("the majority is lost: of the voters s1 s2 s3, there is no answer from %s %s, and 1 of those must come back\n$", others[0].name, others[1].name)
	status := c.tenure("cluster", "status", "--timeout=1s", "--servers", leader.address())
	health := c.tenure("health", "--timeout=1s")
	status.fails(lost, "Start the servers that do not answer", "tenure recover")
	health.fails(lost)
	equal(t, health.stdout.String(), "unavailable\n")
	if strings.Contains(status.stderr.String(), "cluster status") {
		t.Errorf("the status says to ask for the status:\n%s", &status.stderr)
	}
}

func TestWithNoCertificateOnlyTheProbesAnswer(t *testing.T) {
	c := newCluster(t).steady().secured().founded()
	leader, _ := c.roles()
	spare := c.spares(1)[0]
	anybody := curl{t, c.presenting("")}
	for path, want := range map[string]int{"/livez": 200, "/readyz": 200, "/": 401, "/metrics": 401, "/leader/metrics": 401, "/debug/pprof/": 401} {
		if got := must(anybody.try(leader, http.MethodGet, path, "")).status; got != want {
			t.Errorf("%s answers %d, want %d", path, got, want)
		}
	}
	anybody.post(leader, "cluster/describe", "not even JSON").refused(401, "UNAUTHENTICATED")

	probe := func(what string, m *member) *process {
		return launch(t, nil, "health", "--probe", what, "--servers", m.address(), "--timeout", patience.String())
	}
	probe("ready", leader).succeeds("healthy")
	probe("live", spare).succeeds("healthy")
	probe("ready", spare).fails("not every server is ready")
	probe("live", anotherCluster(t).spares(1)[0]).succeeds("healthy") // In plain text.
	spare.kill()
	probe("live", spare).fails("not every server is live")
}

// It goes as an operator's first day might: hosts with no ports, flags in files, and two servers in one zone.
func TestAClusterIsRunFromFilesAndDefaultPorts(t *testing.T) {
	c := newCluster(t)
	file := func(name, text string) string {
		path := filepath.Join(c.dir, name+".yaml")
		check(t, os.WriteFile(path, []byte(text), 0o600))
		return path
	}
	var hosts []string
	for i, zone := range []string{"east", "east", "west", "north"} {
		name, host := fmt.Sprint("s", i+1), fmt.Sprint(c.subnet, i+1)
		hosts = append(hosts, host)
		text := fmt.Sprintf("name: %s\nzone: %s\nlisten: %s\ndata-dir: %s\nlog-limit: 100MiB\nelection-timeout: 1s\n", name, zone, host, t.TempDir())
		launch(t, nil, "serve", "--config", file(name, text)).prints("serving")
	}
	env := []string{"TENURE_CONFIG=" + file("operator", fmt.Sprintf("servers: [%s, %s]\ntimeout: %v\njson: true\n", hosts[0], hosts[2], patience))}
	const crowded = `warning: zone "east" has 2 of the 3 voters`
	founding := launch(t, env, append([]string{"cluster", "init"}, hosts[:3]...)...).succeeds(hosts[0] + `:7400"`)
	matches(t, founding.stderr.String(), crowded)
	matches(t, launch(t, env, "cluster", "replace", "s3", hosts[3], "--dry-run").succeeds().stderr.String(), crowded)

	began := time.Now()
	launch(t, env, "cluster", "replace", hosts[1], hosts[3]).succeeds()
	equal(t, launch(t, env, "cluster", "status").succeeds().stderr.String(), "")
	change := result(launch(t, env, "cluster", "history"), &pb.HistoryResponse{}).Changes[0]
	if begin, end := change.BeginTime.AsTime(), change.EndTime.AsTime(); begin.Sub(began).Abs() > patience || !end.After(begin) {
		t.Errorf("a change that began at %v is dated %v to %v", began, begin, end)
	}

	// A variable comes before the file, and the command line before both.
	launch(t, append(env, "TENURE_JSON=false"), "cluster", "history").succeeds(`\n2 +20\d\d-\d\d-\d\dT\S+ +[\d.]+m?s +4 +done`)
	launch(t, append(env, "TENURE_JSON=false"), "cluster", "history", "--json").succeeds(`^\{`)
	launch(t, nil, "health", "--config", file("misspelt", "json: true\nsevrers: a")).fails(`misspelt.yaml: line 2: "sevrers" is not a flag`)
	launch(t, nil, "health", "--config", file("confirming", "old-servers-stopped: true")).fails("not a flag that a file may set")
}

func TestTheVersionIsAFlagToo(t *testing.T) {
	launch(t, []string{"TENURE_VERSION=1.2"}, "--version").succeeds(`^tenure \S+, for clusters of version`)
	launch(t, nil, "serve", "--version").succeeds(`^tenure \S+, for clusters of version`)
}

func TestAShellIsToldTheCommandsAndFlags(t *testing.T) {
	for line, want := range map[string]string{
		"tenure clu":                  "cluster\n",
		"tenure cluster rep":          "replace\n",
		"tenure cluster replace --dr": "--dry-run\n",
		"tenure serve --restart s":    "strict\n",
		"tenure watchd":               "",
	} {
		equal(t, launch(t, []string{"COMP_LINE=" + line}).succeeds().stdout.String(), want)
	}
}

func TestAnOperatorSeesWhyAShardIsUnledAndHowAFailoverWent(t *testing.T) {
	c := newCluster(t).steady().founded()
	doomed := c.join(client.Config{Name: "doomed", TTL: 3 * time.Second, OnLease: func(*client.Lease) {}})
	check(t, doomed.Stand(within(t, patience), client.Candidacy{Shard: "shared"}, client.Candidacy{Shard: "alone", Priority: 7}))
	eventually(t, "its shards to be led", func() bool { return c.status().Leases == 2 })
	c.candidate("heir", "shared", "other")
	c.tenure("lease", "list", "--node=doomed").succeeds(`^SHARD.*\nalone .*\nshared .*\n$`)

	doomed.Drop()
	eventually(t, "the failover", func() bool {
		view := must(c.operator().Cluster.Overview(t.Context(), &pb.OverviewRequest{}))
		return len(view.Failovers) > 0 && view.Failovers[0].LedAgain == 1
	})
	c.tenure("lease", "failovers").succeeds(`\n20\S+ +expired +doomed +1 +2 +1 +[\d.]+s +[\d.]+s\n`)
	c.tenure("lease", "list", "--unled").succeeds(`^SHARD +WHY\nalone +vacant for \S+: every candidate is silent.*\n$`)
	c.tenure("lease", "get", "alone").succeeds(`every candidate is silent`, `\ndoomed +silent +7 `)
	c.tenure("node", "list", "--silent").succeeds(`^NODE.*\ndoomed .*\n$`)
	c.tenure("health").succeeds("degraded\n.* 1 unled shard")
}
