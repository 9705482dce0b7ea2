package workload

import (
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

const workloads = "../../../workloads"

func TestShippedWorkloadsParse(t *testing.T) {
	paths, _ := filepath.Glob(filepath.Join(workloads, "*.yaml"))
	nested, _ := filepath.Glob(filepath.Join(workloads, "*", "*.yaml"))
	if len(paths) == 0 || len(nested) == 0 {
		t.Fatalf("found only %v and %v", paths, nested)
	}
	for _, path := range append(paths, nested...) {
		if _, err := Read(path); err != nil {
			t.Error(err)
		}
	}
}

// A majority is up and connected throughout each of these.
func TestScenariosHoldWaitsToThePromise(t *testing.T) {
	// These two are for what the promise leaves out: servers that lack their cores, and nodes that cannot find the cluster.
	excepted := map[string]time.Duration{"squeeze.yaml": 5 * time.Second, "fleet/stale-record.yaml": 5 * time.Second}
	for _, pattern := range []string{"*.yaml", "*/*.yaml"} {
		names, _ := fs.Glob(os.DirFS(workloads), pattern)
		if names == nil {
			t.Errorf("no workload is named %s", pattern)
		}
		for _, name := range names {
			w, err := Read(filepath.Join(workloads, name))
			if err != nil {
				t.Fatal(err)
			}
			if w.Pass.WaitMax > max(2*time.Second, excepted[name]) || w.Pass.RenewP999 > 2*time.Second {
				t.Errorf("%s allows a wait of %v, and %v at the 99.9th percentile of renewals", name, w.Pass.WaitMax, w.Pass.RenewP999)
			}
		}
	}
}

func TestUnitsAndDefaults(t *testing.T) {
	w, err := Read(filepath.Join(workloads, "small.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	if w.HeartbeatInterval != 500*time.Millisecond || w.Pass.WaitMax != 2*time.Second || w.RenewBatch != 1 || w.RenewAlign != AlignLease || w.KeysPerShard() != 33 {
		t.Errorf("got %+v", w)
	}
	if e := w.Event("crash"); e.After != "five" || e.Stage != Done || e.Delay != time.Second || e.How != Crash {
		t.Errorf("got %+v", e)
	}
}

// Each case spoils small.yaml in one place.
func TestRefusals(t *testing.T) {
	text, err := os.ReadFile(filepath.Join(workloads, "small.yaml"))
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ old, new, want string }{
		{"shards:", "shreds:", `line 10: a workload has no field "shreds"`},
		{"shards: 1200\n", "", "line 3: a workload lacks shards"},
		{"seed: 1", "seed: 1\nseed: 2", "line 5: seed is given twice"},
		{"nodes: 60", "nodes: many", "line 8: nodes must be a number"},
		{"nodes: 60", "nodes: 60.5", "line 8: nodes must be a whole number"},
		{"key_skew: 0.99", "key_skew: .nan", "line 21: key_skew must be from"},
		{"servers: 3", "servers: 2", "line 6: servers must be from 3 to 7"},
		{"replicas: 3", "replicas: 61", "line 11: replicas must be from 1 to 60"},
		{"renew_interval_s: 2", "renew_interval_s: 6", "line 13: renew_interval_s must be from"},
		{"[0, 5]", "[5, 60]", "line 9: rack must be from 5 to 59"},
		{"[[256, 1]]", "[256, 1]", "line 16: value_bytes must be a list"},
		{"[[256, 1]]", "[[256, 0]]", "line 16: value_bytes must give some size a weight"},
		{"seed: 1", "seed: 1\ncoroners: [shelf]", `line 5: coroners must list groups, and "shelf" is none`},
		{"timeline:", "coroners: [rack]\ntimeline:\n  - {at_s: 1, do: kill, target: [nodes], how: power}", "line 24: a node that has a coroner cannot"},
		{"timeline:", "timeline:\n  - {at_s: 1, do: lose_packets, target: [leader], from: [servers]}", "line 23: lose_packets lacks percent"},
		{"timeline:", "timeline:\n  - {at_s: 1, do: lose_packets, target: [leader], from: [rest], percent: 101}", "line 23: percent must be from"},
		{"timeline:", "timeline:\n  - {at_s: 1, do: lose_packets, target: [rack], from: [servers], percent: 5}", "line 23: lose_packets applies to servers"},
		{"seed: 1", "seed: 1\nrouters: [{count: 5}]", "line 5: an entry of routers lacks share"},
		{"seed: 1", "seed: 1\nrouters: [{count: 5, share: 0}]", "line 5: share must be from"},
		{"seed: 1", "seed: 1\nrouters: [{count: 5, share: 1, from_s: 41}]", "line 5: from_s must be from 0 to 40"},
		{"seed: 1", "seed: 1\nrouters: 5", "line 5: routers must be a list"},
		{"seed: 1", "seed: 1\ndelays: [{round_trip_ms: 3}]", "line 5: an entry of delays lacks between"},
		{"seed: 1", "seed: 1\ndelays: [{between: [s1, rack], round_trip_ms: 3}]", "line 5: between must have the form"},
		{"seed: 1", "seed: 1\ndelays: [{between: [[s1], []], round_trip_ms: 3}]", "line 5: between must name something"},
		{"seed: 1", "seed: 1\ndelays: [{between: [[leader], [rack]], round_trip_ms: 3}]", `line 5: between must list servers and groups, and "leader" is neither`},
		{"lost_leases", "lost", `line 31: pass has no field "lost"`},
		{"do: kill, target: [rack]", "do: maim", `line 24: there is no action "maim"`},
		{"target: [rack]", "target: [rack], for_s: 1", `line 24: kill has no field "for_s"`},
		{"target: [rack]", "target: [rack], how: gently", "line 24: how must be one of crash, power, term"},
		{"target: [rack]", "target: [shelf]", `line 24: "shelf" is not a server`},
		{"target: [rack]", "target: [rest]", "line 24: rest can only be used in from"},
		{"target: [rack]", "target: [five]", `line 24: the event "five" has no target`},
		{"do: kill, target: [rack]", "do: stall_disk, target: [rack]", "line 24: stall_disk applies to servers"},
		{"do: kill, target: [rack]", "do: drain, target: [s1]", "line 24: drain applies to groups of nodes"},
		{"do: kill, target: [rack]", "do: start, target: [s1], disk: copy", "line 24: disk: copy needs"},
		{"do: kill, target: [rack]", "do: undo, event: six", `line 24: event: no event has the id "six"`},
		{"{at_s: 1, do: kill", "{do: kill", "line 24: an event needs one of at_s and after"},
		{"{at_s: 1, do: kill", "{at_s: 41, do: kill", "line 24: the event is due after duration_s"},
		{"five.done", "six.done", `line 25: after: no event has the id "six"`},
		{"five.done", "five.over", `line 25: after: "over" is none of`},
		{"five.done", "three.done", "line 25: after: the event waits for itself"},
		{"after: crash,", "after: crash.joint,", "line 26: after: crash is no reconfigure"},
		{"id: three", "id: five", `line 26: the id "five" is already used on line 23`},
	} {
		_, err := Parse([]byte(strings.Replace(string(text), c.old, c.new, 1)))
		if err == nil || !strings.HasPrefix(err.Error(), c.want) {
			t.Errorf("with %q: got %v, want %s", c.new, err, c.want)
		}
	}
}
