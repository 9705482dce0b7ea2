// Package sleep is time.Sleep with a context.
package sleep

import (
	"context"
	"time"
)

// For returns nil after d, or else the cause of ctx's end as soon as that comes.
func For(ctx context.Context, d time.Duration) error {
	select {
	case <-time.After(d):
	case <-ctx.Done():
	}
	return context.Cause(ctx)
}
