package restarts

// offerToStand allows any later term, since a pre-vote may have told of any.
func (m *model) offerToStand(w *world, i int, offer func(step)) {
	p := &w.machines[i]
	for applied := range w.mayHaveApplied(p.log) {
		v := m.view(w, i, applied)
		if !m.votersIn(v.applied.phase).has(serverOf(i)) || !m.countsItself(w, i, v) {
			continue
		}
		for term := p.term + 1; term <= m.terms; term++ {
			offer(step{verb: stands, who: i, number: term, at: applied})
		}
	}
}

func (m *model) countsItself(w *world, i int, v view) bool {
	return v.seat(serverOf(i)) == w.machines[i].run || m.flaw == unseatedRunStands
}

func (m *model) stand(w *world, s step) {
	p := &w.machines[s.who]
	p.term, p.vote = s.number, one(serverOf(s.who))
	p.leaderState = leaderState{role: candidate, applied: s.at, votes: p.vote}
}

func (m *model) offerVotes(w *world, i int, v view, offer func(step)) {
	p := &w.machines[i]
	wanted := m.votersIn(v.applied.phase) &^ p.votes
	for j := range (v.counted(w) & wanted.machines()).each() {
		voter := &w.machines[j]
		free := voter.term < p.term || voter.term == p.term && voter.vote&^p.vote == 0
		if free && voter.log <= p.log {
			offer(step{verb: votes, who: j, whom: i})
		}
	}
	for j := range wanted.each() {
		b := w.ballots[p.term][j]
		if b.candidate == p.vote && b.run == v.seat(j) && (b.log <= p.log || m.flaw == voteForAnotherLogCounts) {
			offer(step{verb: findsVote, who: i, whom: j})
		}
	}
}

func (m *model) vote(w *world, s step) {
	voter, p := &w.machines[s.who], &w.machines[s.whom]
	voter.follow(p.term)
	voter.vote = p.vote
	if m.late && p.vote&(m.aging|m.copied) != 0 { // To any other server it could only be the same vote again.
		w.ballots[p.term][serverOf(s.who)] = ballot{p.vote, voter.run, voter.log}
	}
	m.countVote(w, step{who: s.whom, whom: serverOf(s.who)})
}

func (m *model) countVote(w *world, s step) {
	p := &w.machines[s.who]
	p.votes |= one(s.whom)
	if !m.view(w, s.who, p.applied).quorum(p.votes) {
		return
	}
	term := &w.terms[p.term]
	if term.end != 0 {
		w.harm = twoLeaders
		return
	}
	term.found, term.kept = p.log, p.log
	p.role, p.votes = leader, 0
	p.led |= 1 << p.term
	w.append(p, empty)
}

// append adds to a leader's log an entry that leaves the membership as it is.
func (w *world) append(p *machine, k kind) *entry {
	next := max(p.log+1, firstOf(p.term))
	w.entries[next] = w.entries[p.log]
	w.entries[next].kind = k
	p.log, w.terms[p.term].end = next, next
	return &w.entries[next]
}

func (m *model) offerAppends(w *world, i int, v view, offer func(step)) {
	p := &w.machines[i]
	for j := range (v.counted(w) &^ one(serverOf(i)).machines()).each() {
		q := &w.machines[j]
		for upTo := p.log; q.term <= p.term; upTo = w.parent(upTo) {
			if w.holds(q.log, upTo) && !p.awaits(j, upTo) {
				break
			}
			offer(step{verb: stores, who: j, whom: i, at: upTo})
		}
	}
}

// awaits reports whether an acknowledgement would bring a leader nearer to a commit.
func (p *machine) awaits(from int, upTo pos) bool {
	return upTo.term() == p.term && upTo > max(p.applied, p.match[serverOf(from)])
}

func (m *model) storeLate(w *world, s step) {
	q := &w.machines[s.who]
	q.follow(s.number)
	if !w.holds(q.log, s.at) {
		q.log = s.at
	}
}

// store commits as soon as it can. To do so later would only be to know less, and an append whose answer is lost is a late one.
func (m *model) store(w *world, s step) {
	p := &w.machines[s.whom]
	m.storeLate(w, step{who: s.who, number: p.term, at: s.at})
	if !p.awaits(s.who, s.at) {
		return
	}
	p.match[serverOf(s.who)] = s.at
	holders := one(serverOf(s.whom))
	for j, match := range p.match {
		if match >= s.at {
			holders |= one(j)
		}
	}
	if m.view(w, s.whom, p.applied).quorum(holders) {
		m.commit(w, s.whom, s.at)
		for term := range p.term {
			for holder := range holders.each() {
				w.ballots[term][holder] = ballot{}
			}
		}
	}
}

func (m *model) commit(w *world, i int, upTo pos) {
	p := &w.machines[i]
	if !w.holds(upTo, w.committed) && !w.holds(w.committed, upTo) {
		w.harm = twoHistories
	}
	if upTo > w.committed {
		w.mend(m.view(w, i, upTo))
		w.committed = upTo
	}
	for e := upTo; e > w.confirmed; e = w.parent(e) {
		if w.entries[e].kind == write {
			w.confirmed, w.confirmedIn = e, p.term
		}
	}
	p.applied, w.terms[p.term].kept = upTo, upTo
	for j, match := range p.match {
		if match <= upTo {
			p.match[j] = 0
		}
	}
}

// offerLateEntries offers a tail from any log that there has been, and an append from any leader.
func (m *model) offerLateEntries(w *world, i int, offer func(step)) {
	p := &w.machines[i]
	for e := range w.logs() {
		if w.parent(e) == p.log {
			offer(step{verb: takesTail, who: i, number: e.term(), at: e})
		}
		for term := p.term; term <= m.terms && !w.holds(p.log, e) && !w.holds(e, p.log); term++ {
			if w.holds(w.terms[term].end, e) {
				offer(step{verb: storesLate, who: i, number: term, at: e})
			}
		}
	}
}

// offerProposals follows leader/seats.go. A leader that a census elected may take writes before it proposes the seats.
func (m *model) offerProposals(w *world, i int, v view, offer func(step)) {
	p := &w.machines[i]
	free := p.applied == p.log || m.pipelines && p.applied.term() == p.term && w.entries[p.log].kind < seating
	if !free || (p.log+1).term() != p.term {
		return
	}
	var due set
	if v.census != nil {
		for s := range m.members(v.applied.phase).each() {
			if v.seat(s) != v.applied.seats[s] {
				due |= one(s)
			}
		}
		for known := range v.census.answered.subsets() {
			if due != 0 && known.has(serverOf(i)) && v.quorum(known) {
				offer(step{verb: seatsCensus, who: i, among: known})
			}
		}
	}
	if w.proposed == m.entries {
		return
	}
	offer(step{verb: writes, who: i})
	if m.pipelines {
		offer(step{verb: pads, who: i})
	}
	if due != 0 {
		return
	}
	if m.reshaped != 0 && v.applied.phase == before || v.applied.phase == joint && m.reshaped.has(serverOf(i)) {
		offer(step{verb: reshapes, who: i})
	}
	if v.applied.phase != joint || !m.reshaped.has(serverOf(i)) {
		m.offerSeats(w, i, v, offer)
	}
}

// offerSeats offers to seat any runs at once, whatever they have been before, or to vacate one seat.
func (m *model) offerSeats(w *world, i int, v view, offer func(step)) {
	others := m.members(v.applied.phase) &^ one(serverOf(i))
	for runs := range (w.running & others.machines() &^ v.counted(w)).subsets() {
		if runs.size() == runs.servers().size() {
			offer(step{verb: seats, who: i, among: runs})
		}
	}
	for s := range (others & m.votersIn(v.applied.phase)).each() {
		if m.vacates && v.applied.seats[s] != vacant {
			offer(step{verb: vacates, who: i, whom: s})
		}
	}
}

func (m *model) write(w *world, s step) {
	w.proposed++
	w.append(&w.machines[s.who], write)
}

func (m *model) pad(w *world, s step) {
	w.proposed++
	w.append(&w.machines[s.who], empty)
}

func (m *model) reshape(w *world, s step) {
	w.proposed++
	e := w.append(&w.machines[s.who], reshaping)
	e.phase++
	for gone := range (m.servers() &^ m.members(e.phase)).each() {
		e.seats[gone] = firstRun
	}
}

func (w *world) appendSeats(i int) *[maxServers]run {
	e := w.append(&w.machines[i], seating)
	e.seated = w.machines[i].log
	return &e.seats
}

func (m *model) seat(w *world, s step) {
	w.proposed++
	w.callUpon(s.among)
	seats := w.appendSeats(s.who)
	for j := range s.among.each() {
		seats[serverOf(j)] = w.machines[j].run
	}
}

func (m *model) vacate(w *world, s step) {
	w.proposed++
	w.appendSeats(s.who)[s.whom] = vacant
}

func (m *model) seatCensus(w *world, s step) {
	v := m.view(w, s.who, w.machines[s.who].applied)
	known := v.census.knowing(s.among)
	seats := w.appendSeats(s.who)
	for j := range m.members(v.applied.phase).each() {
		seats[j] = known.seat(v.outlook, j)
	}
}
