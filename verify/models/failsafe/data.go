package failsafe

import (
	"fmt"
	"math/bits"

	"tenure/internal/core/succession"
)

// A dataLog is a set of writes. Each is made once, after just one history, and later ones have higher bits.
type dataLog uint64

func (l dataLog) has(other dataLog) bool { return l&other == other }

// data is the database under a quorum. A replica belongs to a name, and outlasts its node's processes.
type data struct {
	logs      [names]dataLog
	epochs    []uint64 // The token of each write.
	confirmed dataLog
}

// write has the holder add to its log and send that to one standby. Two replicas then have it, so it is confirmed.
func (w *world) write(holder *process, standby int) {
	if len(w.epochs) == bits.UintSize || standby == holder.name {
		return
	}
	w.note("%v confirms a write with %c", holder, 'A'+standby)
	w.logs[holder.name] |= 1 << len(w.epochs)
	w.epochs = append(w.epochs, holder.lease.token)
	w.logs[standby] = w.logs[holder.name]
	w.confirmed |= w.logs[standby]
}

func (w *world) position(l dataLog) (p succession.Position) {
	if l != 0 {
		p = succession.Position{Epoch: w.epochs[bits.Len64(uint64(l))-1], Offset: uint64(bits.OnesCount64(uint64(l)))}
	}
	return p
}

func (w *world) askToRead(p *process) {
	if w.token == 0 && p.name < replicas {
		w.tell(p, message{kind: read})
	}
}

// takeOffer takes a reading that was asked for since the lease ended.
func (w *world) takeOffer(m message) {
	if m.from.name < replicas && (w.token == 0 && m.revision >= w.vacantSince || w.Flaw == ReadsWithTheRetraction && m.revision > w.token) {
		w.offers[m.from.name] = &m
	}
}

// choose asks the real rule, and proposes the grant if that has a winner.
func (w *world) choose() {
	if w.token != 0 || w.proposing(acquire) {
		return
	}
	v := succession.Vacancy{Record: &succession.Record{Kind: succession.Paired}, Ceiling: w.revision}
	v.Quorum.Copies = 2
	var offered []*message
	for name, m := range w.offers {
		v.Quorum.Members = append(v.Quorum.Members, fmt.Sprint(name))
		if m != nil {
			offered = append(offered, m)
			v.Offers = append(v.Offers, succession.Offer{Node: fmt.Sprint(name), Reading: succession.Reading{Kind: succession.Paired, Position: w.position(m.log)}})
		}
	}
	if winners := v.Choose().Winners; winners != 0 {
		winner := offered[bits.TrailingZeros64(winners)]
		w.propose(message{kind: acquire, from: winner.from, sent: winner.sent})
		w.offers = [replicas]*message{}
	}
}
