package redis

import (
	"fmt"
	"strconv"
	"strings"

	"tenure/client"
)

// A mark is what the primary writes into the stream of its writes: at its promotion, at each check that follows a write, when it is
// read, and at its demotion. It is a comment in a function library. Unlike a key, that is never evicted, and outlasts FLUSHALL.
//
// Redis forgets its offset when it restarts from its append-only file, so a position counts marks, and then the bytes since the last:
//
//	          mark 7                         mark 8
//	stream ─────┼────────────┬─────────────────┼──▶
//	            │            │                 └ less one: the primary that wrote mark 7, restarted, if it is durable
//	            │            └ a replica that has not restarted
//	            └ a standby that has restarted, which is unsure of all that lies before the next mark
//
// A durable primary has all that it ever sent, so it is not behind any standby that has the same mark.
type mark struct {
	Epoch uint64
	// Tick counts the marks of an epoch from one. It is zero if there is no mark.
	Tick uint64
	// Offset is the primary's just before this mark.
	Offset uint64
	// Last says that the primary was demoted at this mark, so whoever has it has every write.
	Last bool
	// Node and Run name the primary and that run of its server.
	Node, Run string
	Durable   bool
	Shard     string
}

// tickSpan is above the bytes that can be written between two marks. It leaves room for a reign of 29 years at two marks a second.
const tickSpan = 10_000_000_000

const (
	library     = "tenure"
	markPattern = "#!lua name=" + library + "\n-- epoch %d tick %d offset %d last %t node %q run %s durable %t shard %q\n"
)

// store returns the command that does it.
func (s *server) store(m mark) command {
	s.stored = m
	return command{"FUNCTION", "LOAD", "REPLACE", fmt.Sprintf(markPattern, m.Epoch, m.Tick, m.Offset, m.Last, m.Node, m.Run, m.Durable, m.Shard) +
		"redis.register_function('tenure_mark', function() end)"} // A library must have a function.
}

func parseMark(code string) (m mark, err error) {
	if _, err := fmt.Sscanf(code, markPattern, &m.Epoch, &m.Tick, &m.Offset, &m.Last, &m.Node, &m.Run, &m.Durable, &m.Shard); err != nil {
		return m, fmt.Errorf("its function library `%s` is not ours: %w", library, err)
	}
	return m, nil
}

func (m mark) position() client.Position {
	return client.Position{Epoch: m.Epoch, Offset: m.Tick * tickSpan}
}

func (d *driver) nextMark(v *visit, token uint64) mark {
	next := mark{Epoch: token, Tick: 1, Offset: v.offset(), Node: d.node, Run: v.info["run_id"], Durable: v.durable()}
	if token > 0 { // The demotion of a primary from before Tenure gives it to no shard.
		next.Shard = d.shard
	}
	if token == v.mark.Epoch {
		next.Tick = v.mark.Tick + 1
	}
	return next
}

// position is that of a replica that takes no writes.
func (v *visit) position(node string) client.Position {
	m, p := v.mark, v.mark.position()
	wroteIt := m.Tick > 0 && m.Node == node
	// A server has a backlog from the time at which it first shares a stream with another, and so a true offset.
	knowsOffset := v.info["repl_backlog_active"] == "1" && (!wroteIt || m.Run == v.info["run_id"])
	switch {
	case m.Epoch == 0: // Tenure has never led this data. Its primary comes first, then that one's standbys, and the empty come last.
		if wroteIt || m.Tick == 0 && v.hasKeys() {
			p.Offset++
		}
	case m.Last:
	case knowsOffset:
		p.Offset += min(max(v.offset(), m.Offset)-m.Offset, tickSpan-1)
	case wroteIt && m.Durable:
		p.Offset += tickSpan - 1
	case wroteIt: // It may have lost writes that a running standby has, but is the best guess among those that have restarted.
		p.Offset, p.Unsure = p.Offset+1, tickSpan-2
	default:
		p.Unsure = tickSpan - 1
	}
	return p
}

func (v *visit) offset() uint64 {
	offset, _ := strconv.ParseUint(v.info["master_repl_offset"], 10, 64) // Every version gives it.
	return offset
}

func (v *visit) hasKeys() bool {
	for field, value := range v.info {
		if strings.HasPrefix(field, "db") && strings.HasPrefix(value, "keys=") {
			return true
		}
	}
	return false
}
