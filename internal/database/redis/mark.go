package redis

import (
	"fmt"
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
	// Forked says that this server has taken writes of its own since the mark. Only a full copy takes that away.
	Forked bool
}

// tickSpan is above the bytes that can be written between two marks. It leaves room for a reign of 29 years at two marks a second.
const tickSpan = 10_000_000_000

const (
	library     = "tenure"
	markPattern = "#!lua name=" + library + "\n-- epoch %d tick %d offset %d last %t node %q run %s durable %t shard %q\n"
	forkedLine  = "-- forked\n"
)

// store returns the command that does it, for a mark of the primary's own.
func (s *server) store(m mark) command {
	s.stored = m
	return m.load()
}

func (m mark) load() command {
	code := fmt.Sprintf(markPattern, m.Epoch, m.Tick, m.Offset, m.Last, m.Node, m.Run, m.Durable, m.Shard)
	if m.Forked {
		code += forkedLine
	}
	return command{"FUNCTION", "LOAD", "REPLACE", code + "redis.register_function('tenure_mark', function() end)"} // A library must have a function.
}

// fork returns the command that adds to the mark that the server has forked.
func (m mark) fork() command {
	m.Forked = true
	return m.load()
}

func parseMark(code string) (m mark, err error) {
	if _, err := fmt.Sscanf(code, markPattern, &m.Epoch, &m.Tick, &m.Offset, &m.Last, &m.Node, &m.Run, &m.Durable, &m.Shard); err != nil {
		return m, fmt.Errorf("its function library `%s` is not ours: %w", library, err)
	}
	m.Forked = strings.Contains(code, "\n"+forkedLine)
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
	switch {
	case m.Tick == 0 && v.hasKeys() && strings.HasPrefix(v.config["masteruser"], userPrefix): // It has followed a holder, and lost the mark.
		p.Offset, p.Unsure = 1, tickSpan-2
	case m.Epoch == 0: // Tenure has never led this data. Its primary comes first, then that one's standbys, and the empty come last.
		if wroteIt || m.Tick == 0 && v.hasKeys() {
			p.Offset++
		}
	case m.Last:
	case v.knowsOffset(node):
		since, sure := min(v.offset()-m.Offset, tickSpan-1), uint64(tickSpan)
		if end := v.formerStreamsEnd(); end > m.Offset { // What came after that is a holder's only if the holder's mark is yet to come.
			sure = end - m.Offset
		}
		p.Offset, p.Unsure = p.Offset+min(since, sure), since-min(since, sure)
	case wroteIt && m.Durable:
		p.Offset += tickSpan - 1
	case wroteIt: // It may have lost writes that a running standby has, but is the best guess among those that have restarted.
		p.Offset, p.Unsure = p.Offset+1, tickSpan-2
	default:
		p.Unsure = tickSpan - 1
	}
	return p
}

// knowsOffset reports whether the server's offset is one of the stream that has the mark. A server has a backlog from the time at which it
// first shares a stream with another. One that has restarted as a master begins a stream of its own.
func (v *visit) knowsOffset(node string) bool {
	restartedPrimary := v.mark.Node == node && v.mark.Run != v.info["run_id"]
	return v.info["repl_backlog_active"] == "1" && !restartedPrimary && v.offset() >= v.mark.Offset
}

// formerStreamsEnd is the offset at which the server last went over to another stream, by a promotion of its own or of its primary's.
func (v *visit) formerStreamsEnd() uint64 {
	return uint64(max(number(v.info["second_repl_offset"])-1, 0))
}

// hasForked reports whether the server may have writes that no holder took.
func (v *visit) hasForked(node string) bool {
	return v.mark.Forked || v.wasWritable || v.mark.Epoch > 0 && v.isMaster() && !v.leads() && v.knowsOffset(node) && v.offset() > v.formerStreamsEnd()
}

func (v *visit) offset() uint64 { return uint64(number(v.info["master_repl_offset"])) }

func (v *visit) hasKeys() bool {
	for field, value := range v.info {
		if strings.HasPrefix(field, "db") && strings.HasPrefix(value, "keys=") {
			return true
		}
	}
	return false
}
