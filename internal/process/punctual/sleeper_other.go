//go:build !linux

package punctual

import "time"

// A Sleeper has only Go's timers outside Linux.
type Sleeper struct{}

func NewSleeper() *Sleeper             { return &Sleeper{} }
func (*Sleeper) Sleep(d time.Duration) { time.Sleep(d) }
func (*Sleeper) Close()                {}
