package leader

import pb "tenure/api/tenure/v1"

// A mailbox has what a node with no session is to be told. An answer names only as many shards as fit in one bid or accept,
// and the rest wait their turn. If they were dropped, questions that are repeated often could keep others out for ever.
type mailbox struct {
	canvass, invite line[string]
	yield           line[uint64]
	revision        uint64
}

func (m *mailbox) add(n *pb.Notice) {
	m.canvass.add(n.Canvass)
	m.invite.add(n.Invite)
	m.yield.add(n.Yield)
	m.revision = max(m.revision, n.Revision)
}

// take returns the next notice, or nil. It leaves out the invitations that no longer stand.
func (m *mailbox) take(stands func(shard string) bool) *pb.Notice {
	n := &pb.Notice{Canvass: m.canvass.take(nil), Invite: m.invite.take(stands), Yield: m.yield.take(nil)}
	if len(n.Canvass)+len(n.Invite) > 0 {
		n.Revision = m.revision
	} else if len(n.Yield) == 0 {
		return nil
	}
	return n
}

// maxInLine is as many shards as one node may stand for. Beyond it a notice is lost, as any may be.
const maxInLine = 32 * pb.MaxShards

// A line is first in, first out, and has nothing twice.
type line[T comparable] struct {
	items []T
	has   map[T]bool
}

func (l *line[T]) add(more []T) {
	for _, item := range more {
		if l.has == nil {
			l.has = make(map[T]bool, len(more))
		}
		if !l.has[item] && len(l.items) < maxInLine {
			l.has[item] = true
			l.items = append(l.items, item)
		}
	}
}

// take drops the items that are not wanted. With no such test, all are.
func (l *line[T]) take(wanted func(T) bool) (some []T) {
	for ; len(l.items) > 0 && len(some) < pb.MaxShards; l.items = l.items[1:] {
		delete(l.has, l.items[0])
		if wanted == nil || wanted(l.items[0]) {
			some = append(some, l.items[0])
		}
	}
	if len(l.items) == 0 {
		*l = line[T]{}
	}
	return some
}
