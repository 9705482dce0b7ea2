package bubble

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Each connection of bufconn sets two such timers.
func TestManyGoroutinesMaySetTimersThatAreDue(t *testing.T) {
	const setters, each = 16, 2000
	Test(t, func(t *testing.T) {
		var fired atomic.Int64
		var setting sync.WaitGroup
		for range setters {
			setting.Go(func() {
				for range each {
					time.AfterFunc(0, func() { fired.Add(1) })
				}
			})
		}
		setting.Wait()
		synctest.Wait()
		if fired.Load() != setters*each {
			t.Errorf("%d timers of %d fired", fired.Load(), setters*each)
		}
	})
}
