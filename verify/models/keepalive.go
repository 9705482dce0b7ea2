package models

// A KeepAliveModel is one lease of etcd's keyspace, under three leaders in turn, of which the earlier may not know that they
// have been replaced. The lease must not end within a ttl of the sending of any keep-alive that is answered.
type KeepAliveModel struct{ Flaw KeepAliveFlaw }

// A KeepAliveFlaw leaves out one rule of keyspace.Keeper.
type KeepAliveFlaw int

const (
	KeptUnconfirmed KeepAliveFlaw = 1 + iota
	KeptWhileLapsing
	CountOutlivesItsLeader
	LapseOutlivesItsTerm
)

const keyTTL, keyHorizon, keyTerms = 2, 5, 3

type keyWorld struct {
	now, term int8
	leaders   [keyTerms]keyLeader
	call      struct {
		open, confirmed bool
		at, sent        int8
	}
	promised, endedAt int8
}

type keyLeader struct {
	countsFrom int8
	lapsing    bool
	sawEnd     bool
}

func (m KeepAliveModel) Search() (states int, story string) {
	cutShort := func(w keyWorld) bool { return w.endedAt != 0 && w.endedAt < w.promised }
	return search(keyWorld{promised: keyTTL}, m.next, func(w keyWorld) keyWorld { return w }, cutShort)
}

func (m KeepAliveModel) next(w keyWorld, to func(keyWorld, step)) {
	when := func(may bool, what string, who int8, do func(*keyWorld)) {
		if next := w; may {
			do(&next)
			to(next, step{who: int(who), does: what})
		}
	}
	when(w.now < keyHorizon, "time passes", -1, func(w *keyWorld) { w.now++ })
	when(w.term+1 < keyTerms, "takes office", w.term+1, func(w *keyWorld) {
		w.term++
		w.leaders[w.term] = keyLeader{countsFrom: w.now, sawEnd: w.endedAt != 0}
		if m.Flaw == CountOutlivesItsLeader {
			w.leaders[w.term].countsFrom = 0
		}
	})
	for i := range w.term + 1 {
		l, has := w.leaders[i], w.call.open && w.call.at == i
		when(true, "is sent a keep-alive", i, func(w *keyWorld) { w.call.open, w.call.confirmed, w.call.at, w.call.sent = true, false, i, w.now })
		when(has && (i == w.term || m.Flaw == KeptUnconfirmed), "is confirmed", i, func(w *keyWorld) { w.call.confirmed = true })
		when(has && w.call.confirmed && !l.sawEnd && (!l.lapsing || m.Flaw == KeptWhileLapsing), "answers", i, func(w *keyWorld) {
			w.leaders[i].countsFrom = w.now
			w.promised = max(w.promised, w.call.sent+keyTTL)
			w.call.open = false
		})
		when(w.now >= l.countsFrom+keyTTL, "proposes a lapse", i, func(w *keyWorld) { w.leaders[i].lapsing = true })
		when(l.lapsing && w.endedAt == 0 && (i == w.term || m.Flaw == LapseOutlivesItsTerm), "has its lapse committed", i, func(w *keyWorld) { w.endedAt = w.now })
		when(w.endedAt != 0, "stores the lapse", i, func(w *keyWorld) { w.leaders[i].sawEnd = true })
	}
}
