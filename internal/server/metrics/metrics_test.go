package metrics

import (
	"net/http"
	"net/http/httptest"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/failovers"
	"tenure/internal/core/replica"
)

// repairing is a leader that is replacing s2 with a new s2.
func repairing() Reading {
	return Reading{Expires: time.Unix(1e9, 0), Status: &replica.Status{
		Description: &pb.Description{Stage: pb.Description_MEMBER, Leader: "s1"},
		Failovers:   failovers.Totals{Vacant: [18]uint64{1: 2, 3: 5, 17: 1}},
		Cluster: &pb.StatusResponse{
			Granting: &pb.Granting{Filled: 9, Saturated: durationpb.New(3 * time.Second)},
			Fleet:    &pb.Fleet{Zones: []*pb.Fleet_Zone{{Name: "east", Nodes: 4, Silent: 1}}},
			Change:   &pb.Change{Phase: pb.Change_JOINT},
			Healing:  &pb.Healing{},
			Servers:  []*pb.Server{{Id: 2, Name: "s2", Role: pb.Voter}, {Id: 3, Name: "s2", Role: pb.Voter}},
			Progress: []*pb.Progress{{Id: 2, Name: "s2"}, {Id: 3, Name: "s2", Live: true, Download: &pb.Download{Bytes: 7}}},
		},
	}}
}

func scraped(t *testing.T, m *Metrics) string {
	w := httptest.NewRecorder()
	m.Handler().ServeHTTP(w, httptest.NewRequest("GET", "/metrics", nil))
	if w.Code != http.StatusOK {
		t.Fatal(w.Body)
	}
	return w.Body.String()
}

func TestScrape(t *testing.T) {
	m := New(repairing)
	m.Replied([]replica.Reply{
		{Answer: &pb.Answer{}, UsedPercent: 100},
		{Answer: &pb.Answer{}, Waited: time.Millisecond, UsedPercent: 20},
		{Answer: &pb.Answer{}, Waited: time.Millisecond + 1},
		{Answer: pb.Refuse(pb.Reason_NO_QUORUM, "").Answer(), Waited: time.Hour},
		{Answer: pb.Refuse(99, "").Answer(), Kind: pb.Kind{Class: pb.Grants}},
		{Notice: &pb.Notice{}},
	})
	text := scraped(t, m)
	for _, line := range []string{
		`wait_seconds_bucket{class="renewals",le="0.0005"} 1`,
		`wait_seconds_bucket{class="renewals",le="0.001"} 2`,
		`wait_seconds_bucket{class="renewals",le="2.048"} 3`,
		`wait_seconds_count{class="renewals"} 4`,
		`lease_used_ratio_bucket{le="0.99"} 1`,
		`lease_used_ratio_count 2`,
		`refusals_total{reason="NO_QUORUM"} 1`,
		`vacancies_filled_total 9`,
		`zone_silent_nodes{zone="east"} 1`,
		`failover_vacant_seconds_bucket{le="0.004"} 2`,
		`failover_vacant_seconds_bucket{le="0.008"} 7`,
		`failover_vacant_seconds_count 8`,
		`granting_saturated_seconds 3`,
		`change_phase{phase="joint"} 1`,
		`server_live{id="0000000000000002",role="voter",server="s2"} 0`,
		`server_downloaded_bytes{id="0000000000000003",role="voter",server="s2"} 7`,
	} {
		if !strings.Contains(text, "\ntenure_"+line+"\n") {
			t.Errorf("no line says %s", line)
		}
	}
}

// An alert on a misspelt metric never fires, and promtool cannot know.
func TestAlertsUseRealMetricsAndHaveRunbookEntries(t *testing.T) {
	read := func(path string) string {
		text, err := os.ReadFile("../../../" + path)
		if err != nil {
			t.Fatal(err)
		}
		return string(text)
	}
	alerts, runbook, text := read("deploy/alerts.yml"), read("docs/operate/runbook.md"), scraped(t, New(repairing))
	for _, name := range regexp.MustCompile(`\btenure_\w+`).FindAllString(alerts+runbook+read("docs/operate/production.md")+read("deploy/dashboard.json"), -1) {
		if !regexp.MustCompile(`\b` + name + `\b`).MatchString(text) {
			t.Errorf("there is no metric %s", name)
		}
	}
	for _, alert := range regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(alerts, -1) {
		if !strings.Contains(runbook, "## "+alert[1]+"\n") {
			t.Errorf("the runbook has no entry for %s", alert[1])
		}
	}
}

func BenchmarkReplied(b *testing.B) {
	replies := make([]replica.Reply, 70) // A millisecond's worth.
	for i := range replies {
		replies[i] = replica.Reply{Answer: &pb.Answer{}, Waited: time.Duration(i*i) * time.Microsecond}
	}
	m := New(nil)
	for b.Loop() {
		m.Replied(replies)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*len(replies)), "ns/reply")
}
