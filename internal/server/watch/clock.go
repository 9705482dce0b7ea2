package watch

import "time"

var started = time.Now()

// Clock is for a Description's clock_us.
func Clock() int64 { return time.Since(started).Microseconds() }
