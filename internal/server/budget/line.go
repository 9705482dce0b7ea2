package budget

import (
	"context"
	"time"

	"tenure/internal/core/backpressure"
)

// callersRound is how much all of a caller's connections together may use in one round, which is about one large turn. If it were less, thousands of
// routers that share a certificate would wait behind another caller's large turn for each of their small ones.
const callersRound = 5 * time.Millisecond

type turn struct {
	ctx    context.Context
	cost   Cost
	come   chan struct{}
	caller any
}

func (t *turn) wanted() bool { return t.ctx.Err() == nil }

// A line is a fair queue of the callers that wait, each of which has a fair queue of its connections.
type line struct {
	callers     backpressure.Fair[any, any] // A caller is in it once for each of its turns.
	turns       map[any]*backpressure.Fair[any, *turn]
	connections int // That are waiting.
}

func newLine() line {
	return line{callers: backpressure.Fair[any, any]{Quantum: int(callersRound)}, turns: map[any]*backpressure.Fair[any, *turn]{}}
}

// callerOf returns a connection's caller. A connection that names none is a caller of its own.
func callerOf(connection any) any {
	if c, ok := connection.(interface{ Caller() uint64 }); ok {
		return c.Caller()
	}
	return connection
}

func (l *line) join(connection any, t *turn) {
	t.caller = callerOf(connection)
	turns := l.turns[t.caller]
	if turns == nil {
		turns = &backpressure.Fair[any, *turn]{Quantum: 1}
		l.turns[t.caller] = turns
	}
	l.connections -= turns.Callers()
	turns.Add(connection, false, t, 1)
	l.connections += turns.Callers()
	l.callers.Add(t.caller, false, t.caller, 0)
}

// next returns a turn whose price must be charged, or nil if all that were next have been given up. A caller has at most one
// turn of a round for each connection.
func (l *line) next() *turn {
	caller, _, _ := l.callers.Next(func(caller any) bool { return l.turns[caller] != nil })
	turns := l.turns[caller]
	l.callers.Charge(caller, 1+int(callersRound)/turns.Callers())
	l.connections -= turns.Callers()
	t, _, _ := turns.Next((*turn).wanted)
	l.connections += turns.Callers()
	if turns.Cost() == 0 {
		delete(l.turns, caller)
	}
	return t
}

func (l *line) charge(t *turn, price time.Duration) { l.callers.Charge(t.caller, int(price)) }
