package disk

import (
	"os/exec"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"tenure/verify/lab/process"
)

func TestOnlySyncsAreSlowed(t *testing.T) {
	var syncs Syncs
	write := func(how ...string) time.Duration {
		began := time.Now()
		args := append([]string{"if=/dev/zero", "of=" + filepath.Join(t.TempDir(), "file"), "count=100"}, how...)
		dd, err := process.Start(exec.Command("dd", args...), nil, syncs.Intercept)
		if err != nil {
			t.Fatal(err)
		}
		if state := dd.Wait(); !state.Success() {
			t.Fatalf("dd %v ended with %v", how, state)
		}
		return time.Since(began)
	}

	const delay = 200 * time.Millisecond
	lift := syncs.Slow(delay)
	liftShorter := syncs.Slow(time.Millisecond)
	for _, how := range []string{"conv=fsync", "conv=fdatasync"} {
		if took := write(how); took < delay {
			t.Errorf("%s took only %v", how, took)
		}
	}
	write()
	liftShorter()
	if slowed := lift(); slowed != 2 {
		t.Errorf("300 writes and 2 syncs were delayed %d times", slowed)
	}
	write("conv=fsync")
	if syncs.slowed != 2 {
		t.Error("a sync was delayed after the lift")
	}
}

func TestASyncGoesOnThoughASignalInterruptsItsRelease(t *testing.T) {
	var releases atomic.Int32
	syncs := Syncs{interrupted: func() bool { return releases.Add(1) <= 2 }}
	dd, err := process.Start(exec.Command("dd", "if=/dev/null", "of="+filepath.Join(t.TempDir(), "file"), "conv=fsync"), nil, syncs.Intercept)
	if err != nil {
		t.Fatal(err)
	}
	select {
	case <-dd.Exited():
	case <-time.After(30 * time.Second):
		t.Error("the sync has not returned")
	}
}
