package backpressure

import "time"

// Backoff is a wait that starts at first and doubles with each failure. It stops at the most that its user can bear.
func Backoff(first, most time.Duration, failures int) time.Duration {
	wait := first
	for ; failures > 0 && wait < most; failures-- {
		wait *= 2
	}
	return min(wait, most)
}

// MinRetry and MaxRetry bound a client's wait between attempts at a server that has given no hint.
const MinRetry, MaxRetry = 25 * time.Millisecond, time.Second
