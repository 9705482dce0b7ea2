package calls

import (
	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

// A write is late after this long. Unlike a renewal, it has disks to wait for.
const lateWrite = 2 * prompt

// A writeWindow gives writes their request ids. The server remembers the outcomes of just the window's
// span, so it can always tell a second copy from a first.
//
// A write stays in numbered until it and all before it have finished. The first has the id retired+1.
type writeWindow struct {
	numbered queue[*Op]
	retired  uint64
}

func (w *writeWindow) slide() {
	for w.numbered.len() > 0 && w.numbered.first().done {
		w.numbered.pop()
		w.retired++
	}
}

// late reports whether the oldest unfinished write is late. Call slide first.
func (w *writeWindow) late(now mono.Instant) bool {
	return w.numbered.len() > 0 && w.numbered.first().Copies > 0 && now.Sub(w.numbered.first().FirstSent) > lateWrite
}

func (w *writeWindow) hasRoom() bool { return w.numbered.len() < pb.WriteWindow }

func (w *writeWindow) number(op *Op) {
	w.numbered.push(op)
	id := w.retired + uint64(w.numbered.len())
	switch r := op.Call.Request.(type) {
	case *pb.Call_Put:
		r.Put.RequestId = id
		r.Put.SettledBelow = w.retired + 1
	case *pb.Call_Delete:
		r.Delete.RequestId = id
		r.Delete.SettledBelow = w.retired + 1
	}
}
