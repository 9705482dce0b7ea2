package sim

import "time"

// In these runs the room on the servers' disks keeps changing, so that one copy of a put finds some and the next does
// not. The spec requires that a refused put never takes effect, and the ledger that the states agree.

func (r *run) drawCramping() { r.repeat(pick(r, 200*ms, time.Second), r.cramp) }

func (r *run) cramp() {
	usual := pick[int64](r, 0, 0, 0, 1000, 1<<30)
	for _, s := range r.Servers {
		s.Room = new(pick(r, usual, usual, usual, usual, 0, 1<<30))
		if r.over {
			s.Room = new(int64(1 << 30))
		}
	}
}
