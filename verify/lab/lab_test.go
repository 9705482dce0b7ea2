package lab_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"tenure/verify/history"
	"tenure/verify/judge"
	"tenure/verify/lab"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/driver"
	"tenure/verify/lab/network"
	"tenure/verify/lab/process"
	"tenure/verify/lab/system"
)

// The test program is also tenure-lab, in every process that has this variable.
const asLab = "TEST_AS_LAB"

func TestMain(m *testing.M) {
	if os.Getenv(asLab) != "" {
		os.Exit(lab.Main(os.Args[1:], driver.Tenure))
	}
	os.Setenv(asLab, "1")
	os.Exit(m.Run())
}

// brief writes a workload of a few seconds, with the shortest leases that there are.
func brief(t *testing.T, seconds int, events ...string) string {
	path := filepath.Join(t.TempDir(), "brief.yaml")
	text := fmt.Sprintf(`{name: brief, seed: 1, duration_s: %d, servers: 3, server_cores: 1,
  nodes: 12, groups: {rack: [4, 7]}, shards: 60, replicas: 3,
  lease_ttl_s: 2, renew_interval_s: 0.5, heartbeat_interval_s: 0.25, state_mb: 0.1, value_bytes: [[100, 1]],
  writes_per_s: 100, reads_per_s: 50, handovers_per_s: 5, stale_per_s: 5, key_skew: 0.99,
  pass: {renew_p999_ms: 500, wait_max_ms: 500, lost_leases: 0, unled_max_s: 5, rejoin_max_s: 5, catchup_max_s: 5, memory_max_mb: 1000},
  timeline: [%s]}`, seconds, strings.Join(events, ", "))
	if err := os.WriteFile(path, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}

// amend changes some text in a workload.
func amend(t *testing.T, path, old, new string) {
	text, err := os.ReadFile(path)
	if err == nil {
		err = os.WriteFile(path, bytes.Replace(text, []byte(old), []byte(new), 1), 0o644)
	}
	if err != nil {
		t.Fatal(err)
	}
}

// run runs the lab, and returns its exit code and what it said.
func run(t *testing.T, args ...string) (int, string) {
	cmd := process.Self(args...)
	output, err := cmd.CombinedOutput()
	if _, exited := errors.AsType[*exec.ExitError](err); err != nil && !exited {
		t.Error(err)
	}
	t.Logf("%s", output)
	return cmd.ProcessState.ExitCode(), string(output)
}

// judged returns the record in out and its verdict. It requires that nothing is wrong but the time
// that things took, which on a busy machine says little.
func judged(t *testing.T, out string) (*history.Record, *judge.Result) {
	record, err := history.Load(out)
	if err != nil {
		t.Fatal(err)
	}
	result := judge.Run(record)
	for _, v := range result.Violations {
		if v.Check != judge.Limit && v.Check != judge.Probes {
			t.Error(v)
		}
	}
	return record, result
}

func requireSome(t *testing.T, record *history.Record, outcome history.Outcome, kinds ...history.Kind) {
	t.Helper()
	for _, kind := range kinds {
		if !slices.ContainsFunc(record.Ops, func(op history.Op) bool { return op.Kind == kind && op.Outcome == outcome }) {
			t.Errorf("no %v was %v", kind, outcome)
		}
	}
}

func long(t *testing.T) {
	if testing.Short() {
		t.Skip("it is left to make test-all")
	}
}

func TestSmallWorkloadHasNoWrongAnswer(t *testing.T) {
	long(t)
	out := t.TempDir()
	run(t, "run", "../../workloads/small.yaml", "--out", out)
	record, _ := judged(t, out)
	requireSome(t, record, history.OK, history.Heartbeat, history.Acquire, history.Renew, history.Release, history.Write, history.Read, history.Lookup, history.Probe)
	requireSome(t, record, history.Stale, history.Write, history.Renew, history.Release)
	if left, _ := filepath.Glob(filepath.Join(out, "data*")); len(left) > 0 {
		t.Errorf("%v was left behind", left)
	}
}

// The run is over before a lease could run out, so the rack's shards pass on only if its deaths are proven.
func TestExitWatchersEndLeasesAndTheJudgeAgrees(t *testing.T) {
	long(t)
	path := brief(t, 6, "{at_s: 1, do: pause, target: [rack], for_s: 1}", "{at_s: 3, do: kill, target: [rack]}")
	amend(t, path, "lease_ttl_s: 2", "coroners: [rack], lease_ttl_s: 60")
	out := t.TempDir()
	run(t, "run", path, "--out", out, "--tls")
	record, _ := judged(t, out)
	for _, op := range record.Ops {
		if op.Flags&history.Final != 0 && op.Kind == history.Lookup && op.Token != 0 && 4 <= op.Holder && op.Holder <= 7 {
			t.Errorf("a dead node still holds shard %d", op.Shard)
		}
	}
}

func TestRoutersFollowAFleetAndAWrongOneFailsTheRun(t *testing.T) {
	path, out := brief(t, 3), t.TempDir()
	amend(t, path, "seed: 1,", "seed: 1, routers: [{count: 3, share: 0.25}, {count: 2, share: 1, from_s: 1}],")
	run(t, "run", path, "--out", out, "--tls", "--sample", "10")
	record, result := judged(t, out)
	requireSome(t, record, history.OK, history.Sighting, history.Progress)
	if len(record.Routers) != 5 || result.RouterFillMax == 0 {
		t.Fatalf("%d routers started, and filled in %v", len(record.Routers), result.RouterFillMax)
	}
	record.Ops[slices.IndexFunc(record.Ops, func(op history.Op) bool { return op.Kind == history.Sighting && op.Token != 0 })].Holder++
	if spoilt := judge.Run(record); spoilt.Verdict != judge.Fail || spoilt.Violations[0].Check != judge.RouterView {
		t.Errorf("with a wrong holder in a router's table: %s, for %v", spoilt.Verdict, spoilt.Violations)
	}
}

// The rack is a zone. It is killed, and returns once its shards have failed over.
func TestNodesReplicateAndAFailoverUnderAQuorumLosesNothing(t *testing.T) {
	for _, positions := range []string{"bare", "epochs", "quorum"} {
		t.Run(positions, func(t *testing.T) { // They take turns, since every lab gives its servers the same cores.
			path, out := brief(t, 8, "{id: dark, at_s: 0.5, do: kill, target: [rack]}", "{at_s: 6, do: start, target: [dark]}"), t.TempDir()
			run(t, "run", path, "--out", out, "--positions", positions, "--spread")
			record, result := judged(t, out)
			requireSome(t, record, history.OK, history.Reading, history.Canvass, history.Promotion)
			requireHandoversToMove(t, record)
			failedOver := result.Events[0].Recovery
			if failedOver == nil || failedOver.Done[judge.Grant].Half > 5*time.Second {
				t.Skip("the machine was too busy for any shard to fail over before the zone returned")
			}
			// Each holder dies with some 70 writes that no standby has.
			if lost := result.LostWrites; positions == "quorum" && lost != 0 || positions != "quorum" && failedOver.Shards > 10 && lost == 0 {
				t.Errorf("%d writes were lost in %d failovers", lost, failedOver.Shards)
			}
		})
	}
}

// A node that has handed a shard over is its furthest replica, and would win it back at once if it did not decline.
func requireHandoversToMove(t *testing.T, record *history.Record) {
	for _, release := range record.Ops {
		if release.Kind != history.Release || release.Outcome != history.OK {
			continue
		}
		shunned := func(op history.Op) bool {
			return op.Shard == release.Shard && release.Sent < op.Sent && op.Sent < release.Due+time.Second/2 && op.Outcome == history.OK
		}
		var next history.Op
		for _, op := range record.Ops {
			if op.Kind == history.Acquire && shunned(op) && (next.Token == 0 || op.Token < next.Token) {
				next = op
			}
		}
		if next.Token != 0 && next.Node == release.Node {
			t.Errorf("node %d handed shard %d over to itself", release.Node, release.Shard)
		}
	}
}

// The rack has more tokens than one turn wakes, on any number of cores.
func TestEachResumedNodeWritesWithEveryTokenAsItsTurnComes(t *testing.T) {
	path, out := brief(t, 3, "{at_s: 0.5, do: pause, target: [rack], for_s: 0.5}"), t.TempDir()
	amend(t, path, "shards: 60", "shards: 12000")
	amend(t, path, "lease_ttl_s: 2", "lease_ttl_s: 60")
	amend(t, path, "writes_per_s: 100, reads_per_s: 50, handovers_per_s: 5", "writes_per_s: 0, reads_per_s: 500, handovers_per_s: 0")
	run(t, "run", path, "--out", out, "--style", "riding")
	record, _ := judged(t, out)
	resumed := map[int32]history.Time{}
	for _, c := range record.NodeChanges {
		for _, node := range c.Nodes {
			if c.Now == history.Resumed {
				resumed[node] = c.At
			}
		}
	}
	var held, written []uint64
	for _, op := range record.Ops {
		switch at, paused := resumed[op.Node]; {
		case paused && op.Kind == history.Acquire && op.Outcome == history.OK:
			held = append(held, op.Token)
		case op.Kind == history.Write && op.Due == at: // One that was due any sooner would escape the test for a void run.
			written = append(written, op.Token)
		}
	}
	slices.Sort(held)
	slices.Sort(written)
	if len(held) == 0 || !slices.Equal(slices.Compact(held), written) || resumed[7] <= resumed[4] {
		t.Errorf("the rack resumed at %v, and wrote with %d of %d tokens", resumed, len(written), len(held))
	}
}

func TestServersFrozenForLongerThanALeaseFail(t *testing.T) {
	out := t.TempDir()
	// A lease that is handed over during the freeze is released and not lost, so there are no handovers.
	workload := brief(t, 6, "{at_s: 0, do: set_load, handovers_per_s: 0}", "{at_s: 1, do: pause, target: [servers], for_s: 3}")
	code, _ := run(t, "run", workload, "--out", out, "--tls")
	_, result := judged(t, out)
	// A machine so busy that the run is void has not passed it either.
	if result.LostLeases < 60 || result.Verdict == judge.Pass || code == 0 {
		t.Errorf("got %s and exit code %d, with %d of 60 leases lost", result.Verdict, code, result.LostLeases)
	}
}

// Three machines, which never hear of each other, make one record. The rack lies across two of them.
func TestFleetInParts(t *testing.T) {
	long(t)
	servers := found(t)
	workload, out := brief(t, 8,
		"{id: nap, at_s: 0.2, do: pause, target: [rack], for_s: 4}",
		"{id: dark, after: nap.done, delay_s: 1, do: kill, target: [rack], how: power}",
		"{after: dark, delay_s: 1, do: start, target: [dark]}",
	), t.TempDir()
	at, ended := fmt.Sprint(time.Now().Unix()+15), make(chan int)
	for i := range 3 {
		go func() {
			code, _ := run(t, "fleet", workload, "--part", fmt.Sprint(i, "/3"), "--servers", servers, "--start-at", at, "--out", filepath.Join(out, fmt.Sprint(i)))
			ended <- code
		}()
	}
	if codes := []int{<-ended, <-ended, <-ended}; slices.Max(codes) != 0 {
		t.Fatalf("the parts ended with %v", codes)
	}
	record, _ := judged(t, out)
	requireSome(t, record, history.OK, history.Write, history.Probe)

	resumed := slices.IndexFunc(record.NodeChanges, func(c history.NodeChange) bool { return c.Now == history.Resumed })
	if !slices.ContainsFunc(record.Ops, func(op history.Op) bool {
		return op.Kind == history.Write && op.Outcome == history.Stale && slices.Contains(record.NodeChanges[resumed].Nodes, op.Node) &&
			(op.Due-record.NodeChanges[resumed].At).Abs() < time.Second
	}) {
		t.Error("no node that resumed was fenced off")
	}
	if code, said := run(t, "check", filepath.Join(out, "0"), filepath.Join(out, "1")); code == 0 || !strings.Contains(said, "incomplete-record") {
		t.Error("a record that lacks a part was not reported as such")
	}
}

// found starts a cluster as a user would, and returns its addresses.
func found(t *testing.T) string {
	addresses, err1 := network.Servers(3)
	tenure, err2 := driver.Tenure.Open(system.Settings{})
	if err := errors.Join(err1, err2); err != nil {
		t.Fatal(err)
	}
	var servers []system.Server
	var list []string
	for i, a := range addresses {
		s := system.Server{Name: fmt.Sprint("s", i+1), Address: a, DataDir: t.TempDir()}
		cmd, err := tenure.Command(s)
		if err != nil {
			t.Fatal(err)
		}
		p, err := process.Start(cmd, nil)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { p.Signal(syscall.SIGKILL); p.Wait() })
		servers, list = append(servers, s), append(list, a.String())
	}
	if err := tenure.Found(t.Context(), servers); err != nil {
		t.Fatal(err)
	}
	return strings.Join(list, ",")
}

func TestNothingOutlivesAKilledLab(t *testing.T) {
	mark := "TEST_MARK=" + t.TempDir()
	cmd := process.Self("run", brief(t, 60, "{at_s: 0, do: pause, target: [rack, s1]}", "{at_s: 0, do: set_load}"), "--out", t.TempDir())
	cmd.Env = append(os.Environ(), mark)
	output, err := cmd.StdoutPipe()
	if err = errors.Join(err, cmd.Start()); err != nil {
		t.Fatal(err)
	}
	for lines := bufio.NewScanner(output); lines.Scan() && !strings.Contains(lines.Text(), "set_load"); {
	}
	marked := func() (n int) {
		paths, _ := filepath.Glob("/proc/[0-9]*/environ")
		for _, path := range paths {
			if env, _ := os.ReadFile(path); bytes.Contains(env, []byte(mark)) {
				n++
			}
		}
		return n
	}
	if n := marked(); n < 1+3+3 {
		t.Errorf("the lab, its servers and its workers are only %d processes", n)
	}
	_ = errors.Join(cmd.Process.Kill(), cmd.Wait())
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	if !clock.Every(ctx, 10*time.Millisecond, func() bool { return marked() > 0 }) {
		t.Errorf("%d processes are left", marked())
	}
}

func TestBadWorkloadIsRefusedBeforeAnythingStarts(t *testing.T) {
	out := filepath.Join(t.TempDir(), "out")
	code, said := run(t, "run", brief(t, 5, "{at_s: 1, do: kill, target: [s9]}"), "--out", out)
	if _, err := os.Stat(out); code != 2 || !strings.Contains(said, `line 6: "s9" is not a server`) || err == nil {
		t.Errorf("exit code %d; the output directory: %v", code, err)
	}
}

// Only lower bounds are checked, which a busy machine cannot break.
func TestSlowServersAreSlow(t *testing.T) {
	const slow = 100 * time.Millisecond
	for _, c := range []struct {
		fault string
		kind  history.Kind
		share float64 // Of the requests of that kind, at least so many must be slow.
	}{
		{"slow_sync, delay_ms: 100", history.Write, 1},
		{"throttle, run_ms: 50, period_ms: 350", history.Probe, 0.25},
	} {
		t.Run(c.fault, func(t *testing.T) {
			out := t.TempDir()
			run(t, "run", brief(t, 4, "{at_s: 0, do: "+c.fault+", target: [servers]}"), "--out", out)
			record, result := judged(t, out)
			var slowed, all float64
			for _, op := range record.Ops {
				during := op.Sent > result.Events[0].Fired+time.Second && op.Sent < result.Ended-time.Second
				if op.Kind != c.kind || !during || op.Kind == history.Write && op.Outcome != history.OK {
					continue
				}
				all++
				if op.Ended == 0 || op.Ended-op.Sent >= slow {
					slowed++
				}
			}
			if all == 0 || slowed < c.share*all {
				t.Errorf("only %g of %g requests were slow", slowed, all)
			}
		})
	}
}

// Four servers and two parts of the fleet each have a machine, and are told nothing once they have started.
func TestEachMachinePlaysItsPart(t *testing.T) {
	long(t)
	addresses, err := network.Servers(4)
	if err != nil {
		t.Fatal(err)
	}
	var hosts []string
	for _, a := range addresses {
		hosts = append(hosts, a.Addr().String())
	}
	workload := brief(t, 20,
		"{id: swap, at_s: 0.5, do: reconfigure, add: [s4], remove: [s1]}",
		"{after: swap.done, do: kill, target: [s1]}",
		"{id: crash, after: swap.done, delay_s: 1, do: kill, target: [s2]}",
		"{after: crash, delay_s: 1, do: start, target: [crash]}",
		"{at_s: 12, do: pause, target: [rack], for_s: 3}",
	)
	out := t.TempDir()
	start := func(machine string, args ...string) *process.Process {
		cmd := process.Self(append(args, workload, "--hosts", strings.Join(hosts, ","), "--port", fmt.Sprint(addresses[0].Port()), "--out", filepath.Join(out, machine))...)
		said := new(bytes.Buffer)
		cmd.Stdout, cmd.Stderr = said, said
		cores := process.Cores()
		if n, err := strconv.Atoi(machine[1:]); err == nil { // A host gives its server its first core, so each needs a different one.
			cores = cores[(n-1)%len(cores):]
		}
		p, err := process.Start(cmd, cores)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() {
			p.Signal(syscall.SIGKILL)
			t.Logf("%s: %v\n%s", machine, p.Wait(), said)
		})
		return p
	}
	parts := []*process.Process{start("0", "fleet", "--part", "0/2"), start("1", "fleet", "--part", "1/2")}
	const toLoad = 45 // In seconds. Under the race detector, and beside other tests, starting and loading can take 15.
	servers := []*process.Process{start("s1", "host", "--name", "s1", "--start-at", fmt.Sprint(time.Now().Unix()+toLoad))}
	for _, name := range []string{"s2", "s3", "s4"} {
		servers = append(servers, start(name, "host", "--name", name))
	}
	for _, p := range parts {
		if !p.Wait().Success() {
			t.Fatal("a part of the fleet failed")
		}
	}
	for _, p := range servers {
		p.Signal(syscall.SIGTERM)
	}
	for _, p := range servers {
		if !p.Wait().Success() {
			t.Fatal("a host failed")
		}
	}

	record, result := judged(t, out)
	requireSome(t, record, history.OK, history.Write, history.Probe)
	var diary []string
	for _, c := range record.ServerChanges {
		if c.At < result.Ended {
			diary = append(diary, fmt.Sprint(c.Server, " ", c.Now))
		}
	}
	const want = "s1 started, s1 stopping, s1 killed, s2 started, s2 stopping, s2 killed, s2 started, s3 started, s4 started"
	if got := strings.Join(diary, ", "); got != want {
		t.Errorf("the diary has %s", got)
	}
	if len(result.Servers) != 4 || len(record.ClockReadings) == 0 || record.ClockError() == 0 {
		t.Errorf("%d servers were measured, and %d readings put the clocks within %v", len(result.Servers), len(record.ClockReadings), record.ClockError())
	}
}
