// Package delay has a sleep that a context can cut short. It uses Go's own timers; package punctual has those that must not be late.
package delay

import (
	"context"
	"time"
)

// Sleep waits for d, or until ctx ends. It reports whether the time passed first.
func Sleep(ctx context.Context, d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-ctx.Done():
		return false
	}
}
