package client

import (
	"testing"
	"time"
)

// Suspend has the machine seem to have slept, until the test ends. That must not be parallel.
func Suspend(t *testing.T, d time.Duration) {
	slept.Add(int64(d))
	t.Cleanup(func() { slept.Add(-int64(d)) })
}
