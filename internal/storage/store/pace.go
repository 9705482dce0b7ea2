package store

import "sync"

// Pebble makes room only when a flush ends, which on a busy disk takes seconds. If the store took no update until then, it would look as if its disk
// had hung, and its server would lose the leadership. So while the buffer is full, updates go on slowly, in step with what Pebble writes.

// writtenPerByte is how much Pebble must write for each byte that a full buffer takes. A flush and the compaction beside it
// write at most about four buffers, so the buffer seldom reaches twice its size, at which it does stand still.
const writtenPerByte = 4

// A pace follows Pebble's work on the buffer's last commit.
type pace struct {
	mu         sync.Mutex
	moved      sync.Cond
	committing bool
	owed       int // What Pebble has yet to write for the update that waits.
}

func newPace() *pace {
	p := new(pace)
	p.moved.L = &p.mu
	return p
}

func (p *pace) setCommitting(committing bool) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.committing = committing
	p.moved.Signal()
}

func (p *pace) wrote(bytes int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.owed = max(0, p.owed-bytes); p.owed == 0 {
		p.moved.Signal()
	}
}

// earn waits until Pebble has written enough for an update of so many bytes. It reports false as soon as no commit is under way.
func (p *pace) earn(bytes int) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	for p.owed = writtenPerByte * bytes; p.owed > 0 && p.committing; {
		p.moved.Wait()
	}
	return p.committing
}
