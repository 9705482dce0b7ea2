package spec

import (
	"maps"

	"tenure/internal/core/wire"
)

const rightEviction = "no node is evicted under a lease"

// evict takes the table's word that a node was dead, since that depends on suspicion. It checks the rest.
func (s *Spec) evict(m *wire.Evict) {
	st := s.latest()
	for _, name := range m.GetNodes() {
		n, known := st.nodes[name]
		record := s.table.NodeNamed(name)
		forgotten := known && record == nil
		ended := record != nil && record.Deregistered && !n.deregistered
		if !forgotten && !ended {
			continue
		}
		if st.heldBy(name) > 0 || forgotten != m.Forget {
			s.violate(rightEviction, "{%v} evicted %s in the state %#v", m, name, *st)
		}
		s.Evicted++
		st.withdrawAll(name)
		maps.DeleteFunc(st.pinned, func(_, to string) bool { return to == name })
		n.deregistered = true
		st.nodes[name] = n
		if forgotten {
			st.forgotten = max(st.forgotten, n.incarnation, n.drainedAt)
			delete(st.nodes, name)
		}
	}
}
