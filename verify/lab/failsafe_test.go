package lab_test

import (
	"strings"
	"testing"

	"tenure/verify/history"
)

// Of 72 nodes, 60 have connections of their own, and 12 use the exchange.
func TestWithTheFailsafeLeasesOutlastAnOutageUntilASponsorDies(t *testing.T) {
	out := t.TempDir()
	workload := brief(t, 12, "{at_s: 0, do: set_load, handovers_per_s: 0}",
		"{id: away, at_s: 1, do: kill, target: [servers]}", "{at_s: 5, do: kill, target: [rack]}", "{at_s: 9, do: start, target: [away]}")
	amend(t, workload, "nodes: 12, groups: {rack: [4, 7]}, shards: 60", "nodes: 72, groups: {rack: [9, 10]}, shards: 360")
	amend(t, workload, "lease_ttl_s: 2", "lease_ttl_s: 3")
	_, said := run(t, "run", workload, "--out", out, "--failsafe", "--style", "riding")
	record, result := judged(t, out)
	requireSome(t, record, history.OK, history.Promise, history.Lapse)
	if !strings.Contains(said, "60 nodes had connections of their own") {
		t.Error("the report does not say how promises were carried")
	}
	// Two circles of twelve have lost a node. A machine that stalls for a second loses more, but not every lease.
	if result.LostLeases == 0 || result.LostLeases > 180 && !result.Tool.FellBehind() {
		t.Errorf("%d of 360 leases were lost", result.LostLeases)
	}
}
