package budget

import (
	"context"
	"time"

	"tenure/internal/core/queue"
)

// callersRound is what all of a caller's connections may have of one round, which is about one large turn. With less, thousands of routers
// that share a certificate would wait behind another caller's large turn for each of their small ones.
const callersRound = 5 * time.Millisecond

type turn struct {
	ctx  context.Context
	cost Cost
	come chan struct{}
	of   *caller
}

// A line is a round robin of the callers that wait, and within each caller of its connections.
type line struct {
	order   []*caller
	callers map[any]*caller
	waiting map[any][]*turn // By connection.
}

type caller struct {
	key         any
	connections []any
	// What it has had of this round.
	turns int
	spent time.Duration
}

func newLine() line { return line{callers: map[any]*caller{}, waiting: map[any][]*turn{}} }

func (l *line) empty() bool { return len(l.order) == 0 }

// callerOf takes a connection that names no caller for one by itself.
func callerOf(connection any) any {
	if c, ok := connection.(interface{ Caller() uint64 }); ok {
		return c.Caller()
	}
	return connection
}

func (l *line) join(connection any, t *turn) {
	if len(l.waiting[connection]) == 0 {
		key := callerOf(connection)
		c := l.callers[key]
		if c == nil {
			c = &caller{key: key}
			l.callers[key] = c
			l.order = append(l.order, c)
		}
		c.connections = append(c.connections, connection)
	}
	l.waiting[connection] = append(l.waiting[connection], t)
}

// next returns a turn whose price must be added to what its caller has spent.
func (l *line) next() *turn {
	if c := l.order[0]; c.turns >= len(c.connections) || c.spent >= callersRound {
		c.turns, c.spent = 0, 0
		queue.Shift(&l.order)
		l.order = append(l.order, c)
	}
	c := l.order[0]
	t := l.nextOf(c)
	t.of = c
	c.turns++
	if len(c.connections) == 0 {
		delete(l.callers, queue.Shift(&l.order).key)
	}
	return t
}

func (l *line) nextOf(c *caller) *turn {
	who := queue.Shift(&c.connections)
	turns := l.waiting[who]
	t := queue.Shift(&turns)
	for t.ctx.Err() != nil && len(turns) > 0 { // One that has given up and asked again keeps its place.
		t = queue.Shift(&turns)
	}
	if len(turns) == 0 {
		delete(l.waiting, who)
	} else {
		l.waiting[who] = turns
		c.connections = append(c.connections, who)
	}
	return t
}
