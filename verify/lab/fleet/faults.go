package fleet

import (
	"errors"
	"syscall"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/network"
	"tenure/verify/lab/workload"
)

// stopPatience is far longer than a worker takes to act on an order, even one that is still starting.
const stopPatience = 30 * time.Second

// Start starts those of the nodes that have been killed.
func (f *Fleet) Start(nodes []workload.Range) error {
	var dying []*worker
	err := f.each(nodes, func(b *block) error {
		if !b.killed {
			return nil
		}
		if b.worker != nil {
			dying = append(dying, b.worker)
		}
		if b.dark {
			b.worker.Signal(syscall.SIGKILL) // Without a firewall, it has only been stopped.
		}
		return nil
	})
	for _, w := range dying {
		<-w.over
	}
	f.switching.Lock()
	defer f.switching.Unlock()
	return errors.Join(err, f.setDark(nodes, false), f.each(nodes, func(b *block) error {
		if !b.killed {
			return nil
		}
		return f.start(b)
	}))
}

// setDark takes the power from the nodes, or gives it back.
//
// One rule covers every block that is dark. Each packet on the machine passes every rule, and a zone with a rule for each of
// its blocks would go dark piecemeal.
func (f *Fleet) setDark(nodes []workload.Range, dark bool) (err error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	var spans []network.Span
	for _, b := range f.blocks {
		if b.worker != nil && b.within(nodes) {
			b.dark = dark
		}
		if b.dark {
			spans = append(spans, network.Nodes(b.First, b.Last))
		}
	}
	liftEarlier := f.liftBlackout
	f.liftBlackout = nil
	if f.firewall != nil && len(spans) > 0 {
		f.liftBlackout, err = f.firewall.Drop(spans, []network.Span{network.Everywhere}, false)
	}
	if liftEarlier != nil {
		err = errors.Join(err, liftEarlier())
	}
	return err
}

// Kill kills the nodes in one of the workload's ways. Once wait returns, they can no longer act.
func (f *Fleet) Kill(nodes []workload.Range, how string) (wait func(), err error) {
	f.switching.Lock()
	defer f.switching.Unlock()
	var dying []*worker
	answering := map[*block]bool{} // Of those that have power, whether each can still take an order.
	_ = f.each(nodes, func(b *block) error {
		if b.worker != nil {
			dying = append(dying, b.worker)
		}
		if b.worker != nil && !b.dark {
			answering[b] = !b.killed && b.pauses == 0
		}
		switch {
		case b.killed:
		case how == workload.Term && b.local: // Its replicas carry on until it has exited.
			f.rig.Note(history.NodeChange{At: f.rig.Now(), Nodes: numbers(b.Range), Now: history.Stopping})
		default:
			f.note(b, history.Stopping)
		}
		b.killed = true
		return nil
	})
	if how == workload.Power {
		err = f.setDark(nodes, true)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	for b, answers := range answering {
		f.kill(b, how, answers)
	}
	return func() {
		for _, w := range dying {
			<-w.silent
		}
	}, err
}

func (f *Fleet) kill(b *block, how string, answers bool) {
	switch w := b.worker; {
	case how == workload.Term:
		w.Terminate()
	case how == workload.Power && f.firewall != nil:
		w.Signal(syscall.SIGKILL)
	case how == workload.Power && answers:
		// Its sockets must outlive it, or the kernel would answer for them with resets.
		w.tell(orders{Halt: powerOff})
		w.AwaitStopped(stopPatience)
		f.fellSilent(b, w)
	case f.rig.Plan.HasExitWatcher(b.First):
		// The exit watchers may hear of the death before we do, and the record would then show two holders. So it is
		// stopped first, which proves nothing to them.
		w.Signal(syscall.SIGSTOP)
		if w.AwaitStopped(stopPatience) {
			f.fellSilent(b, w)
		}
		w.Signal(syscall.SIGKILL)
	default:
		w.Signal(syscall.SIGKILL)
	}
}

// fellSilent notes, once, that a killed worker can no longer act.
func (f *Fleet) fellSilent(b *block, w *worker) {
	select {
	case <-w.silent:
	default:
		f.note(b, history.Killed)
		if b.pauses > 0 {
			f.note(b, history.Resumed)
		}
		close(w.silent)
	}
}

// Cut counts the nodes as not up, until mend is called. Dropping their packets is up to the caller.
func (f *Fleet) Cut(nodes []workload.Range) (mend func()) {
	count := func(by int, now history.Condition) {
		_ = f.each(nodes, func(b *block) error {
			b.cuts += by
			f.note(b, now)
			return nil
		})
	}
	count(+1, history.Cut)
	return func() { count(-1, history.Mended) }
}
