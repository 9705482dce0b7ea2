// Package bubble runs tests on the fake clock of testing/synctest, in a way that the race detector survives.
package bubble

import (
	"runtime"
	"testing"
	"testing/synctest"
)

// Test is [synctest.Test], for a test that is not parallel.
//
// Go 1.26 runs a timer that is already due in whichever goroutine sets it, under one race context for the whole bubble.
// Two threads that do so at once crash the detector. So under it a bubble gets one core. It still finds races, in fewer interleavings.
func Test(t *testing.T, f func(*testing.T)) {
	t.Helper()
	t.Setenv("BUBBLE", t.Name()) // This panics in a parallel test, whose neighbours would lose their cores.
	if raceDetector {
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, f)
}
