package leader

import (
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica/requests"
)

func TestRetiresWaitForTheStoreAndNotOnlyForTheLog(t *testing.T) {
	var r retirement
	for range 10 {
		c := new(requests.Call)
		c.Call = pb.CallOf(&pb.RetireRequest{Shards: make([]string, pb.MaxRetired)})
		c.Kind = c.Call.Kind()
		r.waiting = append(r.waiting, c)
	}
	started := 0
	for _, step := range []struct {
		applied, stored uint64
		want            int
	}{{1, 1, 4}, {5, 1, 4}, {9, 4, 4}, {9, 5, 8}} {
		r.admit(step.applied, step.stored, func(c *requests.Call) {
			started++
			c.Call = nil // It is answered at once.
		})
		if started != step.want {
			t.Fatalf("at %+v, %d have been started", step, started)
		}
	}
}
