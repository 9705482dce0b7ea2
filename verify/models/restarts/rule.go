package restarts

// A flaw weakens one part of the rule.
type flaw uint8

const (
	sound flaw = iota
	oldDiskKeepsRun
	unseatedRunStands
	outgoingRunCounts
	incomingRunCounts
	voteForAnotherLogCounts
	anyRunAnswers
	answerKeepsRun
	anyMajorityCloses
	logsNotCompared
	termsNotCompared
	laterSeatIgnored
	passingRunIsSeated
	loggedVacancyExcuses
	censusSeatsVacant
	silentKeepsSeat
	wholeTermAbandoned
	passingVacancyExcuses
	continuedRunsDoubtNobody
	noContinuedRuns // This one is safe, and only waits.
)

// An outlook is membership.Outlook.
type outlook struct {
	*model
	applied, logged *entry
}

func (m *model) outlook(w *world, applied, log pos) outlook {
	return outlook{m, &w.entries[applied], &w.entries[log]}
}

// members includes learners.
func (m *model) members(p phase) set  { return [...]set{m.servers(), m.servers(), m.reshaped}[p] }
func (m *model) votersIn(p phase) set { return [...]set{m.voters, m.servers(), m.reshaped}[p] }

func (o outlook) quorum(s set) bool {
	return (o.applied.phase == after || s.mostOf(o.voters)) && (o.applied.phase == before || s.mostOf(o.reshaped))
}

// seat is Outlook.Seat.
func (o outlook) seat(s int) run {
	switch applied, logged := o.applied.seats[s], o.logged.seats[s]; {
	case applied == logged, !o.members(o.logged.phase).has(s), o.flaw == outgoingRunCounts:
		return applied
	case o.flaw == incomingRunCounts:
		return logged
	}
	return noRun
}

// voters is Census.voters.
func (c *census) voters(o outlook) set {
	voters := o.votersIn(o.applied.phase) | o.votersIn(o.logged.phase)
	for s := range voters.each() {
		filled := c.basis.passing.has(s) && o.flaw != passingVacancyExcuses
		if o.seat(s) == vacant && !filled || o.flaw == loggedVacancyExcuses && o.logged.seats[s] == vacant {
			voters &^= one(s)
		}
	}
	return voters
}

// basis is Outlook.Basis.
func (o outlook) basis() basis {
	b := basis{applied: o.applied.seated, logged: o.logged.seated}
	for s := range o.members(o.applied.phase).each() {
		if o.seat(s) != o.applied.seats[s] && o.flaw != passingRunIsSeated {
			b.passing |= one(s)
		}
	}
	return b
}

// over is Census.Over.
func (c *census) over(e *entry) bool {
	return e.seated > c.basis.applied && e.seated != c.basis.logged
}

// seat is Census.Seat.
func (c *census) seat(o outlook, s int) run {
	switch vacated := o.applied.seats[s] == vacant || o.logged.seats[s] == vacant; {
	case !c.asked.has(s), vacated && !o.vouched.has(s) && o.flaw != censusSeatsVacant:
		return o.seat(s)
	case c.answered.has(s) && c.over(o.logged) && o.logged.seats[s] != c.answers[s].run && o.flaw != laterSeatIgnored:
	case c.answered.has(s):
		return c.answers[s].run
	case c.runs[s] == o.seat(s), o.flaw == silentKeepsSeat:
		return o.seat(s)
	}
	return noRun
}

// knowing returns the census as it is to a server that has heard only some of the answers.
func (c census) knowing(answers set) census {
	c.answered = answers
	return c
}

// closes is Census.Closes.
func (c *census) closes(w *world, o outlook, end pos) bool {
	if o.logged.seated < c.basis.applied {
		return false
	}
	var covered, strayed, sure, whole set
	for s := range c.answered.each() {
		if !o.votersIn(o.applied.phase).has(s) && c.answers[s].end.term() > end.term() {
			strayed |= one(s)
		}
		if end < c.needed(w, o.flaw, c.answers[s].end) && o.flaw != logsNotCompared {
			continue
		}
		covered |= one(s)
		if c.runs[s] == o.seat(s) && !c.basis.passing.has(s) || o.vouched.has(s) || o.flaw == anyMajorityCloses {
			sure |= one(s)
		}
		if c.whole(o, s) || o.vouched.has(s) {
			whole |= one(s)
		}
	}
	return o.quorum(sure) || o.quorum(whole) || c.voters(o)&^covered&^strayed&^w.aside == 0 && o.quorum(c.answered)
}

// doubted is Census.Doubted, for a server that knows every run's descent. The real one may doubt more.
func (c *census) doubted(next *census, self int) [maxServers]runs {
	doubted := c.answers[self].doubted
	for s := range c.asked.each() {
		doubted[s] |= 1 << c.runs[s]
	}
	for s := range next.asked.each() {
		doubted[s] &^= next.forebears[s] | 1<<next.runs[s]
	}
	return doubted
}

// whole is Census.whole.
func (c *census) whole(o outlook, s int) bool {
	for other := range c.answered.each() {
		if c.answers[other].doubted[s] != 0 && c.inherits(o, other) && o.flaw != continuedRunsDoubtNobody {
			return false
		}
	}
	return c.inherits(o, s) && o.flaw != noContinuedRuns
}

// inherits is Census.inherits.
func (c *census) inherits(o outlook, s int) bool {
	if c.basis.passing.has(s) && o.logged.seated != c.basis.logged {
		return false
	}
	return c.descends(s, o.applied.seats[s]) && (c.descends(s, o.logged.seats[s]) || !o.members(o.logged.phase).has(s))
}

// needed is Census.needed.
func (c *census) needed(w *world, f flaw, end pos) pos {
	term := w.terms[end.term()]
	if f == wholeTermAbandoned {
		term.kept = term.found
	}
	for s := range c.answered.each() {
		if c.answers[s].led&(1<<end.term()) != 0 && term.kept < end {
			return c.needed(w, f, term.kept)
		}
	}
	return end
}

// latestTerm is Census.LatestTerm.
func (c *census) latestTerm() uint8 {
	var term uint8
	for s := range c.answered.each() {
		term = max(term, c.answers[s].term)
	}
	return term
}

// A view is what one machine counts by (consensus/seats.go).
type view struct {
	outlook
	census *census // Nil unless one has closed there, and is not over.
}

func (m *model) view(w *world, i int, applied pos) view {
	p := &w.machines[i]
	v := view{outlook: m.outlook(w, applied, p.log)}
	if c := &w.censuses[p.census]; p.closed && !c.over(v.applied) {
		v.census = c
	}
	return v
}

func (v view) seat(s int) run {
	if v.census != nil {
		return v.census.seat(v.outlook, s)
	}
	return v.outlook.seat(s)
}

// counted returns the machines that are in the runs that count.
func (v view) counted(w *world) (counted set) {
	for i := range (w.running & v.members(v.applied.phase).machines()).each() {
		if w.machines[i].run == v.seat(serverOf(i)) {
			counted |= one(i)
		}
	}
	return counted
}
