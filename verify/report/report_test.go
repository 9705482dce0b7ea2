package report

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"tenure/verify/history"
	"tenure/verify/judge"
)

// A renewal is never answered, in a run that stops after two seconds.
func failedRun() *judge.Result {
	r := &history.Record{Ops: []history.Op{{Kind: history.Renew, Shard: 4, Token: 9, Due: 11 * time.Second, Sent: 11 * time.Second}}}
	r.Add(history.Setup{Name: "<odd>", TTL: time.Second, Duration: time.Minute, Timeline: []history.Event{{ID: "crash"}}},
		history.NodeChange{Nodes: []int32{0}, Now: history.Started},
		history.Mark{At: 10 * time.Second, Phase: history.Began}, history.Mark{At: 12 * time.Second, Phase: history.Ended})
	return judge.Run(r)
}

func TestScriptsFindEveryFigure(t *testing.T) {
	result, dir := failedRun(), t.TempDir()
	if err := Write(dir, result); err != nil {
		t.Fatal(err)
	}
	data, _ := os.ReadFile(filepath.Join(dir, "report.json"))
	var doc map[string]any
	if err := json.Unmarshal(data, &doc); err != nil {
		t.Fatal(err)
	}
	if doc["verdict"] != "fail" || ExitCode(result) != 1 || doc["wait_max_ms"] != Endless || len(doc["violations"].([]any)) == 0 {
		t.Errorf("got exit code %d and %s", ExitCode(result), data)
	}

	event := doc["events"].([]any)[0].(map[string]any)
	for _, name := range []string{"id", "renew_max_ms", "wait_max_ms", "unled_max_s"} {
		if event[name] == nil {
			t.Errorf("an event lacks %s: %v", name, event)
		}
	}

	want := "\nverdict=fail"
	for name := range strings.FieldsSeq(`renew_p999_ms wait_max_ms lost_leases unled_max_s rejoin_max_s catchup_max_s memory_max_mb
		renew_p50_ms renew_p99_ms renew_max_ms write_p99_ms renewals_per_s merged_per_s writes_per_s server_cpu_cores first_grant_s leader_changes`) {
		want += fmt.Sprintf(" %s=%.0f", name, doc[name])
	}
	var out strings.Builder
	if Print(&out, result); !strings.HasSuffix(out.String(), want+"\n") {
		t.Errorf("got\n%s\nwant it to end with%s", &out, want)
	}
}

func TestThePageShowsTheProof(t *testing.T) {
	html, err := render(failedRun())
	for _, want := range []string{"&lt;odd&gt;", "1.000000 .. never  node 0: renew shard 4 token 9", "∞"} {
		if !strings.Contains(string(html), want) {
			t.Errorf("the page lacks %q (%v)", want, err)
		}
	}
	if strings.Contains(string(html), "NaN") {
		t.Error("the page has a NaN in it")
	}
}

func TestAnEmptyRecordFails(t *testing.T) {
	result := judge.Run(new(history.Record))
	if err := Write(t.TempDir(), result); err != nil || result.Verdict != judge.Fail {
		t.Errorf("got %s, %v", result.Verdict, err)
	}
}
