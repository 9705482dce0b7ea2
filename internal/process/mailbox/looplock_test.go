package mailbox

import (
	"sync"
	"sync/atomic"
	"testing"
)

func TestNoWorkIsLeftBesideALoopLockThatIsDown(t *testing.T) {
	const goroutines, each = 8, 2000
	var loopLock LoopLock
	var left atomic.Int64
	var done int64 // Only the holder touches it.
	var all sync.WaitGroup
	if loopLock.Take() || loopLock.PutDown() || !loopLock.PutDown() {
		t.Fatal("its maker did not hold it, or was not told to look once more")
	}
	for range goroutines {
		all.Go(func() {
			for range each {
				left.Add(1)
				for holds := loopLock.Take(); holds; holds = !loopLock.PutDown() {
					done += left.Swap(0)
				}
			}
		})
	}
	if all.Wait(); done != goroutines*each {
		t.Errorf("%d pieces of work were done, of %d", done, goroutines*each)
	}
}
