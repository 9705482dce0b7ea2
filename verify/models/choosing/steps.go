package choosing

import "tenure/internal/core/succession"

// This file has all that can happen between canvasses.

type doer func(step Step, possible bool, change func(*World))

// steps visits all that can happen next.
func (s *Setting) steps(w *World, to visit) {
	do := func(step Step, possible bool, change func(*World)) {
		if !possible {
			return
		}
		next, broken := *w, ""
		if change(&next); next.holder >= 0 && !next.confirmed.within(next.logs[next.holder]) {
			broken = lostConfirmed
		}
		for r, d := range next.doubts {
			if d.of != next.logs[r] || d.least == d.most {
				next.doubts[r] = doubt{}
			}
		}
		to(step, &next, broken)
	}
	if w.holder < 0 {
		s.canvasses(w, to)
	} else {
		s.reign(w, do)
	}
	for r := range replicas {
		if r != int(w.holder) {
			s.mishaps(w, r, do)
		}
	}
	s.restores(w, do)
}

func (s *Setting) reign(w *World, do doer) {
	h := int(w.holder)
	mustStore := w.tells.has(h) && !w.stored
	do(Step{what: "stores its token", who: h}, mustStore, func(w *World) {
		w.tokens[w.entries], w.stored = w.token, true
		entry := w.write(h)
		w.marks |= entry
		w.idle[h] |= entry
		w.kept &= w.logs[h]
	})
	open := !mustStore || s.Flaw == TokenAfterWrites
	do(Step{what: "takes a write", who: h}, open && w.left.Writes > 0, func(w *World) {
		w.left.Writes--
		entry := w.write(h)
		w.kept, w.idle[h] = w.kept&w.logs[h]|entry, 0
		w.confirm(h)
	})
	do(Step{what: "dies or fails", who: h}, true, func(w *World) {
		if w.vacate(false); s.Flaw == ConfirmsAfterTheLease {
			w.zombie = int8(h)
		}
	})
	do(Step{what: "stops by plan", who: h}, open && w.left.Stops > 0, func(w *World) {
		w.left.Stops--
		s.report(w, w.read(h, w.logs[h]), w.logs[h], func(r succession.Reading) { w.record.Stopped(names[h], uint64(w.token), r, false) })
		w.vacate(true)
	})
	do(Step{what: "says that it leads", who: h}, open && w.record.AwaitsReign(names[h]), func(w *World) {
		w.follow(h)
		if w.record.Led(names[h]); w.record.Known.IsZero() { // Bare numbers may have started again, so a handover binds no longer.
			w.owed, w.known = 0, 0
		}
	})
	s.readings(w, h, open, do)
	for r := range replicas {
		if r != h {
			s.standby(w, h, r, do)
		}
	}
}

func (s *Setting) standby(w *World, h, r int, do doer) {
	sound := w.logs[r].within(w.logs[h]) && !w.foreign.has(r)
	do(Step{what: "is rewound", who: r}, !sound, func(w *World) {
		w.follow(h)
		w.logs[r] &= w.logs[h]
		w.foreign &^= only(r)
	})
	do(Step{what: "copies an entry", who: r}, sound && w.logs[r] != w.logs[h], func(w *World) {
		w.follow(h)
		w.logs[r] |= (w.logs[h] &^ w.logs[r]).first()
		w.confirm(h)
	})
	// The word is true: the replica follows a holder that has led.
	do(Step{what: "is said to be rebuilt", who: r}, sound && w.leads && w.record.HasMark(names[r]) && w.left.Words > 0, func(w *World) {
		w.left.Words--
		w.record.Prove(names[r], uint64(w.token))
		if int(w.image.of) == r+1 && s.Flaw != OldForkIsPutBack {
			w.image.log &= w.logs[r]
		}
	})
	do(Step{what: "is seen to be level", who: r}, s.Flaw == LevelProves && w.logs[r].length() == w.logs[h].length(), func(w *World) {
		w.record.Prove(names[r], uint64(w.token))
	})
}

// follow takes a holder that is followed, or says that it leads. With bare numbers that gives up what it lacks, as a first write does.
func (w *World) follow(h int) {
	if w.record.Kind != succession.Paired {
		w.kept &= w.logs[h]
		w.leads = true
	}
}

var quorums = []Quorum{{7, 2}, {7, 3}, {3, 2}, {5, 2}, {6, 2}, {1, 1}, {2, 1}, {4, 1}}

// readings are the holder's measurements, under a max_lag or a quorum, and the changes of a quorum.
func (s *Setting) readings(w *World, h int, open bool, do doer) {
	ask := func(q Quorum) {
		do(Step{what: "is asked for its position", who: h, quorum: q}, open && !w.reading.open && w.left.Readings > 0, func(w *World) {
			w.left.Readings--
			w.reading = reading{open: true, Reading: w.read(h, w.logs[h]), quorum: q, log: w.logs[h]}
		})
	}
	if !s.Changes {
		ask(w.claim)
	}
	for _, q := range quorums {
		if s.Changes && w.acks.implies(q) {
			ask(q)
		}
		allowed := q.implies(w.claim) && (!w.reading.open || q.implies(w.reading.quorum)) || s.Flaw == DatabaseWeakensFirst
		do(Step{what: "begins to wait for", who: h, quorum: q}, s.Changes && allowed && q != w.acks, func(w *World) {
			w.acks = q
			w.confirm(h)
		})
	}
	do(Step{what: "Tenure logs the answer", who: -1}, w.reading.open, func(w *World) {
		r, before := w.reading, w.record.Known
		s.report(w, r.Reading, r.log, func(reading succession.Reading) {
			m := succession.Measurement{Reading: reading, MaxLag: s.MaxLag}
			if r.quorum.Copies > 0 {
				m.Quorum = new(r.quorum.logged())
			}
			w.record.Measured(names[h], uint64(w.token), m, 0)
		})
		if s.Flaw == QuorumWithoutPosition {
			w.record.Known = before
		}
		if s.Flaw == DatedWhenLogged {
			r.restarted = 0
		}
		w.claim, w.restarted, w.lost, w.reading = r.quorum, r.restarted, r.lost, reading{}
		w.excuse(0)
	})
}

// report has the record take a holder's reading of a log, and notes what that promises.
func (s *Setting) report(w *World, r succession.Reading, log Log, take func(succession.Reading)) {
	if _, own := w.record.Own(r, uint64(w.token)); !own {
		return
	}
	w.follow(int(w.holder))
	before := w.record.Known
	if take(r); w.record.Known != before {
		w.known = log
	}
	if s.MaxLag != nil {
		w.measured = log &^ w.marks
	} else {
		w.owed |= log &^ w.marks
	}
}

func (s *Setting) mishaps(w *World, r int, do doer) {
	lose := func(w *World, log Log) {
		w.left.Losses--
		w.logs[r], w.idle[r] = log, 0
		if s.Flaw != SilentRollback {
			w.restart(only(r))
		}
		w.excuse(only(r))
	}
	mayLose, native := w.left.Losses > 0, !w.foreign.has(r)
	do(Step{what: "returns empty", who: r}, mayLose && w.logs[r] != 0, func(w *World) { lose(w, 0) })
	do(Step{what: "returns with another shard's data", who: r}, mayLose && s.Foreign && w.token > 0, func(w *World) {
		lose(w, 0)
		w.foreign |= only(r)
	})
	do(Step{what: "has its disk copied", who: r}, mayLose && w.image.of == 0 && w.logs[r] != 0, func(w *World) {
		w.image.of, w.image.log = uint8(r+1), w.logs[r]
	})
	// With bare numbers, the copy of a fork may be put back only while its replica is marked. The word, or a flaw, sees to that.
	fit := s.Bare == 0 || s.Flaw == OldForkIsPutBack || w.image.log.within(w.logs[r])
	do(Step{what: "returns on the old copy", who: r}, mayLose && native && int(w.image.of) == r+1 && w.image.log != w.logs[r] && fit, func(w *World) {
		lose(w, w.image.log)
	})
	do(Step{what: "restarts", who: r}, w.left.Restarts > 0, func(w *World) {
		w.left.Restarts--
		w.restart(only(r))
	})
	// It is sure of its token, and of what the holder last reported. The rest is all that the holder has written, as with Redis's marks.
	most := w.reign
	if w.holder >= 0 {
		most = w.logs[w.holder]
	}
	standby := w.logs[r] != 0 && w.logs[r].within(most) && w.epoch(w.logs[r]) == w.epoch(most) && (w.holder >= 0 || r != int(w.lastHolder))
	do(Step{what: "crashes, and forgets its offset", who: r}, s.Forgets && standby && w.left.Restarts > 0, func(w *World) {
		w.left.Restarts--
		w.restart(only(r))
		sure := Log(2)<<(w.logs[r]&(w.marks|w.known)).last() - 1
		w.doubts[r] = doubt{of: w.logs[r], least: w.logs[r] & sure, most: most}
	})
	do(Step{what: "begins to give epochs", who: r}, s.Upgrade && !w.tells.has(r), func(w *World) { w.tells |= only(r) })
	do(Step{what: "ceases to give epochs", who: r}, s.Relapse && w.tells.has(r), func(w *World) { w.tells &^= only(r) })
	for from := 0; from < replicas && (s.Strays || s.Flaw == CopiesFromAFork); from++ {
		behind := w.logs[r].within(w.logs[from]) && w.logs[r] != w.logs[from] && from != int(w.holder)
		do(Step{what: "copies an entry from " + names[from], who: r}, behind && native, func(w *World) {
			w.logs[r] |= (w.logs[from] &^ w.logs[r]).first()
		})
	}
	z := int(w.zombie)
	follows := z >= 0 && z != r && z != int(w.holder) && w.logs[r] == w.logs[z]
	do(Step{what: "acknowledges a write of the former holder", who: r}, follows && w.left.Writes > 0, func(w *World) {
		w.left.Writes--
		entry := w.write(z)
		w.logs[r] |= entry
		w.confirmed |= entry
	})
}

func (s *Setting) restores(w *World, do doer) {
	do(Step{what: "Tenure is backed up", who: -1}, w.left.Restores > 0 && !w.backup.taken, func(w *World) {
		w.backup, w.backedUp = backup{true, w.lost | w.reading.lost, w.token, w.left.Readings, w.claim, w.owed, w.measured, w.known}, w.record
		w.backedUp.Restore(names[:])
	})
	b := w.backup
	sameQuorum := !s.Changes || b.readings == w.left.Readings && b.claim == w.claim || s.Flaw == RestoreAcrossAChange
	sameHolder := s.Bare == 0 || b.token == w.token || s.Flaw == RestoreAcrossAFork
	do(Step{what: "Tenure is restored", who: -1}, w.left.Restores > 0 && b.taken && sameQuorum && sameHolder, func(w *World) {
		w.left.Restores--
		w.vacate(false)
		w.record, w.backedUp, w.backup = w.backedUp, succession.Record{}, backup{}
		w.claim, w.owed, w.measured, w.known, w.lost = b.claim, b.owed&w.owed, b.measured&w.measured, b.known, b.lost
		w.excuse(0)
		if w.restart(everybody); s.Flaw == TokensRestartOnLoad {
			w.token = b.token
		}
	})
}
