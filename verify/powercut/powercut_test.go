package powercut

import (
	"strings"
	"sync"
	"testing"
	"time"
)

// The seeds run together whatever -parallel says, since each mostly waits. `make powercut` plays many more.
func TestAFewSeeds(t *testing.T) {
	var mu sync.Mutex
	total := Tally{}
	var seeds sync.WaitGroup
	for seed := range uint64(4) {
		seeds.Go(func() {
			var trace lockedBuilder
			tally, err := Run(1+seed, 12*time.Second, &trace)
			if err != nil {
				t.Errorf("%s%v", trace.String(), err)
			}
			mu.Lock()
			defer mu.Unlock()
			total.Add(tally)
		})
	}
	seeds.Wait()
	t.Logf("\n%v", total)
	// These happen however slow the machine is, unless the test has gone blind.
	for _, event := range []Event{VotesChecked, AcknowledgementsChecked, Leaders, Autopsies, Writes} {
		if total[event] == 0 {
			t.Errorf("there were no %s", event)
		}
	}
}

// A lockedBuilder can be read while a server that is stopping still writes to it.
type lockedBuilder struct {
	mu      sync.Mutex
	builder strings.Builder
}

func (b *lockedBuilder) Write(p []byte) (int, error) {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.builder.Write(p)
}

func (b *lockedBuilder) String() string {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.builder.String()
}
