package calls

import pb "tenure/api/tenure/v1"

// MaxWriteBytes is about how much a renewal queues behind on its stream. That is 8 ms at a gigabit, but most
// of a second at a saturated server, which reads 64 KB from each node in turn.
const MaxWriteBytes = pb.MaxValueBytes

// A writeWindow gives writes their request ids. The server remembers the outcomes of just the window's
// span, so it can always tell a second copy from a first.
//
// A write waits until there is room, and then stays in numbered until it and all before it have finished.
// The first in numbered has the id retired+1.
type writeWindow struct {
	waiting  queue[*Op]
	numbered queue[*Op]
	retired  uint64
	bytes    int // Of the values in numbered.
}

func (w *writeWindow) slide() {
	for w.numbered.len() > 0 && w.numbered.first().done {
		op := w.numbered.pop()
		w.bytes -= len(op.Call.GetPut().GetValue())
		w.retired++
	}
}

// admit numbers and returns the next write, or returns nil if there is none or no room.
func (w *writeWindow) admit() *Op {
	for w.waiting.len() > 0 && w.waiting.first().done {
		w.waiting.pop()
	}
	if w.waiting.len() == 0 || w.numbered.len() >= pb.WriteWindow || w.bytes >= MaxWriteBytes {
		return nil
	}
	op := w.waiting.pop()
	w.numbered.push(op)
	id := w.retired + uint64(w.numbered.len())
	switch r := op.Call.Request.(type) {
	case *pb.Call_Put:
		r.Put.RequestId = id
		r.Put.SettledBelow = w.retired + 1
		w.bytes += len(r.Put.Value)
	case *pb.Call_Delete:
		r.Delete.RequestId = id
		r.Delete.SettledBelow = w.retired + 1
	}
	return op
}

// shed takes out the waiting writes that would rather fail than wait.
func (w *writeWindow) shed() (hasty []*Op) {
	for range w.waiting.len() {
		op := w.waiting.pop()
		switch {
		case op.done:
		case op.Shed:
			hasty = append(hasty, op)
		default:
			w.waiting.push(op)
		}
	}
	return hasty
}
