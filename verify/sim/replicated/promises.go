package replicated

const (
	onePrimary     = "one primary a shard"
	keepsConfirmed = "no confirmed write is lost under a quorum"
	keepsLive      = "the winner has every write that a live replica has"
	keepsPlanned   = "planned work loses nothing"
	keepsBound     = "no more is lost than the max_lag"
	keepsReign     = "no older reign wins over one that Tenure knows of"
	keepsOwn       = "a lease resumes with all that was written under it"
	keepsRestored  = "a cluster that has lost its record hears every replica"
)

// judge takes a replica that is about to be promoted, which gives up all that it lacks.
func (s *shard) judge(winner *replica) {
	winner.logf("is promoted at %v", winner.log)
	if winner.hasLed {
		s.tally.Resumptions++
		s.forbidLoss(keepsOwn, winner, s.history, 0)
		return
	}
	if winner.node.unary {
		s.tally.Unary++
	}
	exact := false
	if h := s.handover; h.token == s.ledToken && h.token != 0 && (h.released || s.HasSpec() && !s.Spec().Expired(h.token)) {
		if !h.unread || s.mode != Quorum { // A quorum does not wait for a holder that was left unread, and keeps only what is confirmed.
			s.owed, exact = h.log, !h.unasked && h.grants == 1
		}
		s.tally.Handovers++
	} else if s.ledToken != 0 {
		s.tally.Failovers++
	}
	s.misled = s.misled || s.forked
	if s.accepted || s.misled {
		s.debts = noDebts(s.empty)
	} else {
		s.checkDebts(winner, exact)
		s.checkRivals(winner)
	}
	s.promoted(winner)
}

// checkDebts holds a winner to docs/operate/choosing.md. An orderly stop may lose as much as the max_lag, and so may the death of
// a handover's successor. Only the first successor of a holder that was asked to yield must be exact.
func (s *shard) checkDebts(winner *replica, exact bool) {
	s.forbidLoss(keepsConfirmed, winner, s.confirmed, 0)
	bound, bounded := s.bound()
	if bounded {
		s.forbidLoss(keepsBound, winner, s.measured, bound)
	}
	if exact || s.mode != Bounded {
		s.forbidLoss(keepsPlanned, winner, s.owed, 0)
	} else if bounded {
		s.forbidLoss(keepsPlanned, winner, s.owed, bound)
	}
	if winner.log.Epoch < s.reign {
		s.Violate(keepsReign, "%s is promoted in %s at %v, after the reign of token %d", winner, s.name, winner.log, s.reign)
	}
}

func (s *shard) forbidLoss(promise string, winner *replica, due *entry, allowed uint64) {
	if e := winner.log.lacks(due, true); e != nil && winner.log.behind(e) > allowed && !s.misled {
		s.Violate(promise, "%s is promoted in %s at %v, which is %d short of the write %v; %d may be lost", winner, s.name, winner.log, winner.log.behind(e), e, allowed)
	}
}

// checkRivals is for a shard with no quorum. A replica that keeps failing may be passed over within the max_lag.
func (s *shard) checkRivals(winner *replica) {
	for _, other := range s.replicas {
		e := winner.log.lacks(other.had, false)
		if e == nil || s.mode == Quorum || other.unfit || s.mode == Bounded && other.failedAt > s.ledAt {
			continue
		}
		if other.node.process.Up() && other.quietAt(s.ledAt) && other.node.quietAt(s.ledAt) {
			s.Violate(keepsLive, "%s is promoted in %s at %v, without the write %v that %s has", winner, s.name, winner.log, e, other)
		} else if s.unrecorded {
			s.Violate(keepsRestored, "%s is promoted in %s at %v, without the write %v that %s has", winner, s.name, winner.log, e, other)
		}
	}
}

func (s *shard) promoted(winner *replica) {
	if winner.log.lacks(s.history, false) != nil {
		s.tally.Forks++
	}
	for e, common := s.history, shared(s.history, winner.log); e != common; e = e.parent {
		e.givenUp = true
	}
	s.owed, s.measured = shared(s.owed, winner.log), shared(s.measured, winner.log)
	if s.bare { // Bare numbers may start again, so a final position binds only the next holder.
		s.owed = s.empty
	}
	s.lastLeader, s.history, s.ledToken, s.accepted, s.unrecorded = winner, winner.log, winner.token, false, false
}
