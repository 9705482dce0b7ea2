package applier

import (
	"testing"
	"time"

	"tenure/internal/core/replica/effects"
)

// A leader is replaced for being stalled, and must not be for a burst that it is working off.
func TestAStoreThatKeepsFinishingIsBehindAndNotStalled(t *testing.T) {
	const each = 100 * time.Millisecond
	a := &Applier{env: &effects.Env{}}
	for index := range uint64(20) {
		a.updates = append(a.updates, pendingUpdate{index: index + 1})
	}
	for range 10 {
		a.env.Now = a.env.Now.Add(each)
		a.Stored()
	}
	a.env.Now = a.env.Now.Add(each)
	if a.Stalled() != each || a.Wait() != 11*each {
		t.Errorf("it has been stalled for %v, and waited for %v", a.Stalled(), a.Wait())
	}
}
