package restarts

// The fault model is that bad servers are a minority of each configuration, at each moment.
//
// A server turns bad when its disk is rolled back or set aside, or a copy of it is started. It is sound again once a SEAT is committed
// for a run of it that is still going, whether or not that has caught up. Its other machine is then no fault. That one runs on, and may
// lead, vote and answer whoever still names its run. But it has an old disk, so the server is bad again if anybody calls upon it: by
// seating it, or by opening or closing a census that asks it.

func (m *model) tolerable(w *world) bool {
	return (^w.bad).mostOf(m.voters) && (m.reshaped == 0 || (^w.bad).mostOf(m.reshaped))
}

func (w *world) callUpon(machines set) { w.bad |= (machines &^ w.home).servers() }

// mend takes the view that a leader will have after a commit. A SEAT that its census overrules mends nothing.
func (w *world) mend(v view) {
	was, is := &w.entries[w.committed], v.applied
	for i := range v.counted(w).each() {
		if s := serverOf(i); is.seats[s] != was.seats[s] && is.seats[s] == w.machines[i].run {
			w.bad &^= one(s)
			w.aside &^= one(s)
			w.home = w.home&^one(otherMachine(i)) | one(i)
		}
	}
}

// offerFaults gives an old disk or a copy any log that there has been, with the least term that goes with it and no vote.
// A restart of the process needs no step: it keeps the run, and loses only what a machine is free to make no use of.
func (m *model) offerFaults(w *world, offer func(step)) {
	if w.faults == m.faults {
		return
	}
	for i := range w.running.each() {
		offer(step{verb: reboots, who: i})
		if m.spoiling.has(serverOf(i)) {
			offer(step{verb: setsAside, who: i})
		}
	}
	for i := range (m.aging.machines()&w.home | m.copied.machines()&^w.home).each() {
		for log := range w.logs() {
			offer(step{verb: startsOld, who: i, at: log})
		}
	}
}

func (m *model) reboot(w *world, s step) {
	w.faults++
	p := &w.machines[s.who]
	*p = machine{disk: p.disk, run: p.run}
	if m.flaw != oldDiskKeepsRun {
		w.beginRun(s.who)
	}
	m.dropSpentCensuses(w)
}

func (m *model) startOld(w *world, s step) {
	w.bad |= one(serverOf(s.who))
	w.running |= one(s.who)
	w.machines[s.who].disk = disk{term: s.at.term(), log: s.at}
	m.reboot(w, s)
}

func (m *model) setAside(w *world, s step) {
	w.faults++
	w.bad |= one(serverOf(s.who))
	w.aside |= one(serverOf(s.who))
	w.running &^= one(s.who)
	w.machines[s.who] = machine{}
	m.dropSpentCensuses(w)
}
