package campaign

import (
	"bytes"
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"tenure/verify/lab/workload"
)

func TestEveryDrawIsValidAndEveryActionIsDrawn(t *testing.T) {
	drawn := map[workload.Action]bool{}
	for seed := range uint64(300) {
		text := Draw(seed, ServerFaults)
		w, err := workload.Parse(text)
		if err != nil {
			t.Fatalf("%v in\n%s", err, text)
		}
		if !bytes.Equal(text, Draw(seed, ServerFaults)) {
			t.Fatalf("seed %d drew two workloads", seed)
		}
		for _, e := range w.Timeline {
			drawn[e.Do] = true
		}
	}
	if len(drawn) != 13 {
		t.Errorf("only %v were drawn", drawn)
	}
}

func TestFaultsCanBeLeftOut(t *testing.T) {
	for seed := range uint64(100) {
		w, err := workload.Parse(Draw(seed, []string{"crash", "pause"}))
		if err != nil || w.Does(workload.StallDisk) || w.Any((*workload.Event).DropsPackets) {
			t.Fatalf("seed %d needs root: %v", seed, err)
		}
	}
}

func TestOnlySlowServersGetMoreTime(t *testing.T) {
	shortest, longest, leastShare := time.Hour, time.Duration(0), 1.0
	for seed := range uint64(600) {
		w, err := workload.Parse(Draw(seed, ServerFaults))
		if err != nil {
			t.Fatal(err)
		}
		var sync, frozen time.Duration
		for _, e := range w.Timeline {
			switch e.Do {
			case workload.SlowSync:
				sync = e.SyncDelay
				shortest = min(shortest, sync)
				longest = max(longest, sync)
			case workload.Throttle:
				frozen = e.Period - e.Run
				leastShare = min(leastShare, e.Run.Seconds()/e.Period.Seconds())
			}
		}
		allowed := 2*time.Second + (sync+frozen)*85/10 // Eight steps, and room for rounding.
		if w.Pass.WaitMax > allowed || w.Pass.RenewP999 > w.Pass.WaitMax || w.Pass.LostLeases > 0 {
			t.Errorf("seed %d has syncs of %v, is frozen for %v, and allows %+v", seed, sync, frozen, w.Pass)
		}
	}
	if shortest > 20*time.Millisecond || longest < 1800*time.Millisecond || leastShare > 0.11 {
		t.Errorf("syncs took only from %v to %v, and the least share was %.2f", shortest, longest, leastShare)
	}
}

func TestStormsAreValidAndVaried(t *testing.T) {
	kinds := map[string]bool{}
	fewest, most, leaderless := math.MaxInt, 0, 0
	for seed := range uint64(200) {
		text := DrawStorm(seed, ServerFaults, 32).Text
		w, err := workload.Parse(text)
		if err != nil {
			t.Fatalf("%v in\n%s", err, text)
		}
		if w.Pass.LostLeases > 0 || w.Any(func(e *workload.Event) bool { return e.Excuse > 0 }) {
			t.Fatalf("this storm is excused something:\n%s", text)
		}
		kinds[strings.SplitN(w.Name, "-", 3)[2]] = true
		fewest = min(fewest, w.Shards)
		most = max(most, w.Shards)
		if bytes.Contains(text, []byte("[leader]")) {
			leaderless++
		}
	}
	if len(kinds) != len(storms)+len(squeezes) || most < 50*fewest || leaderless < 100 || leaderless > 180 {
		t.Errorf("the storms were %v, of %d to %d shards, and %d lost the leader", kinds, fewest, most, leaderless)
	}
}

func TestEverySqueezeIsFollowedByAWatchedCalm(t *testing.T) {
	targets, styles := map[string]bool{}, map[bool]bool{}
	for seed := range uint64(200) {
		storm := DrawStorm(seed, ServerFaults, 32)
		w, _ := workload.Parse(storm.Text)
		for _, squeeze := range w.Timeline {
			if squeeze.Do != workload.Throttle {
				continue
			}
			targets[strings.Join(squeeze.Target, " ")], styles[slices.Contains(storm.Flags, "riding")] = true, true
			if !w.Any(func(e *workload.Event) bool { return e.After == squeeze.ID && e.Steady > 0 }) {
				t.Fatalf("nothing watches the calm after %s in\n%s", squeeze.ID, storm.Text)
			}
		}
		if w, _ := workload.Parse(DrawStorm(seed, []string{"crash"}, 32).Text); w.Does(workload.Throttle) {
			t.Fatalf("seed %d has a squeeze, though it may not throttle", seed)
		}
	}
	if len(targets) < 5 || len(styles) < 2 {
		t.Errorf("only %v were squeezed, and riding was only %v", targets, styles)
	}
}

func TestEverySoakIsValidAndNeverLosesItsFirstServer(t *testing.T) {
	for seed := range uint64(20) {
		w, err := workload.Parse(DrawSoak(seed, time.Hour, 5*time.Minute, 0.1))
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		for _, e := range w.Timeline {
			if slices.Contains(e.Remove, "s1") || e.Do == workload.Kill && slices.ContainsFunc(e.Target, func(t string) bool { return t == "s1" || t == workload.Leader }) {
				t.Errorf("seed %d may lose s1 on line %d", seed, e.Line)
			}
		}
	}
}
