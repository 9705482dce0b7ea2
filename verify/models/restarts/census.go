package restarts

// offerToOpen lets anybody ask any majority at any time, and either machine of each server.
func (m *model) offerToOpen(w *world, i int, offer func(step)) {
	p := &w.machines[i]
	if w.opened == m.censuses {
		return
	}
	for others := range (w.running &^ one(serverOf(i)).machines()).subsets() {
		asked := (others | one(i)).servers()
		for applied := range w.mayHaveApplied(p.log) {
			o := m.outlook(w, applied, p.log)
			if asked.size() > others.size() && asked&^m.members(o.applied.phase) == 0 && o.quorum(asked) {
				offer(step{verb: opens, who: i, among: others, at: applied})
			}
		}
	}
}

func (m *model) open(w *world, s step) {
	w.opened++
	asked := s.among | one(s.who)
	w.callUpon(asked)
	c := &w.censuses[w.opened]
	c.asked, c.basis = asked.servers(), m.outlook(w, s.at, w.machines[s.who].log).basis()
	for j := range asked.each() {
		c.ask(w, j)
	}
	m.answer(w, step{who: s.who, number: w.opened})
}

func (c *census) ask(w *world, i int) {
	p, s := &w.machines[i], serverOf(i)
	c.runs[s] = p.run
	if last := &w.censuses[p.census]; p.census != 0 {
		c.forebears[s] = last.forebears[s] | 1<<last.runs[s]
	}
}

func (m *model) offerToAnswer(w *world, i int, offer func(step)) {
	for number := uint8(1); number <= w.opened; number++ {
		if m.asks(w, number, i) {
			offer(step{verb: answers, who: i, number: number})
		}
	}
}

func (m *model) asks(w *world, number uint8, i int) bool {
	c, s := &w.censuses[number], serverOf(i)
	return (c.asked &^ c.answered).has(s) && (c.runs[s] == w.machines[i].run || m.flaw == anyRunAnswers && w.home.has(i))
}

func (m *model) answer(w *world, s step) {
	p, c := &w.machines[s.who], &w.censuses[s.number]
	doubted := w.censuses[p.census].doubted(c, serverOf(s.who))
	p.follow(p.term)
	if m.flaw != answerKeepsRun {
		w.beginRun(s.who)
	}
	p.census, p.closed = s.number, false
	c.answered |= one(serverOf(s.who))
	c.answers[serverOf(s.who)] = answer{run: p.run, term: p.term, led: p.led, end: p.log, doubted: doubted}
	m.dropSpentCensuses(w)
}

// dropSpentCensuses forgets those that nobody can answer or count by, so that worlds which differ only in them are one.
func (m *model) dropSpentCensuses(w *world) {
	for number := uint8(1); number <= w.opened; number++ {
		spent := true
		for i := range w.running.each() {
			spent = spent && w.machines[i].census != number && !m.asks(w, number, i)
		}
		if spent {
			w.censuses[number] = census{}
		}
	}
}

// offerToClose offers each set of answers that would do. Afterwards the machine may use any other answer as soon as it is given.
func (m *model) offerToClose(w *world, i int, offer func(step)) {
	p := &w.machines[i]
	if p.closed {
		return
	}
	for known := range w.censuses[p.census].answered.subsets() {
		if !known.has(serverOf(i)) {
			continue
		}
		c := w.censuses[p.census].knowing(known)
		for applied := range w.mayHaveApplied(p.log) {
			if o := m.outlook(w, applied, p.log); !c.over(o.applied) && c.closes(w, o, p.log) {
				offer(step{verb: closes, who: i, among: known})
				break
			}
		}
	}
}

func (m *model) close(w *world, s step) {
	p := &w.machines[s.who]
	p.closed = true
	if c := w.censuses[p.census].knowing(s.among); c.latestTerm() > p.term && m.flaw != termsNotCompared {
		p.follow(c.latestTerm())
	}
	for j := range w.running.each() {
		if w.machines[j].census == p.census || m.asks(w, p.census, j) {
			w.callUpon(one(j))
		}
	}
}
