//go:build (!linux || goroutines) && !sharedwriters

package switchboard

import (
	"context"

	"tenure/internal/frame"
	"tenure/internal/mailbox"
)

// Each line has a goroutine of its own to write it.
type writers struct{}

type sending struct{ wake mailbox.Bell }

func (*pollers) startWriters()                   {}
func (l *line) prepareWriting(*socket)           { l.wake = mailbox.NewBell() }
func (l *line) startWriting(ctx context.Context) { go l.write(ctx) }
func (l *line) Wake()                            { l.wake.Ring() }

// write sends in one frame all that has gathered since its last.
func (l *line) write(ctx context.Context) {
	defer l.HangUp()
	buf := make([]byte, 0, bufferBytes)
	stalled := deadline{set: l.conn.SetWriteDeadline, timeout: sendTimeout}
	for ; ctx.Err() == nil; <-l.wake {
		m, err := l.session.Next()
		if err != nil {
			return
		}
		if m == nil {
			continue
		}
		framed, err := frame.AppendMessage(buf, m)
		if err != nil {
			return
		}
		stalled.extend()
		if _, err := l.conn.Write(framed); err != nil {
			return
		}
	}
}
