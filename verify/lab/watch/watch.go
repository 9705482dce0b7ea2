// Package watch is the lab's eye on the servers. It asks each for its status ten times a second, probes
// it as often, and records the answers. From them it knows the latest leader and configuration, and
// who has caught up. It needs only addresses, so it also watches servers that the lab did not start.
package watch

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/clock"
	"tenure/verify/lab/system"
)

const (
	period         = 100 * time.Millisecond
	statusPatience = time.Second
	// A probe must be answered within 2.5 s. Waiting longer tells a late answer from none.
	probePatience = 5 * time.Second
)

// A Watcher watches any number of servers.
type Watcher struct {
	rig *system.Rig
	// OnSign, if it is set before the first Watch, is told what each server gives away.
	OnSign func(server string, sign system.Sign)

	mu       sync.Mutex
	views    map[string]*view
	members  map[string]string // Every address heard of, by name.
	leader   string
	term     uint64
	reigns   []reign // Of each leader heard of, in order.
	goal     goal
	newest   history.Configuration
	probe    history.Op
	probeEnd history.Time
	probes   sync.WaitGroup
}

// A view is what is known of one process of a server.
type view struct {
	contact  system.Contact
	recorded bool // False if that is left to the lab on the server's own machine.
	answered bool
	// level is when the leader was asked for the latest commit index that this server, as a voter, has
	// been seen to reach.
	level history.Time
}

// A reign begins when the watcher hears of a leader.
type reign struct {
	leader string
	since  history.Time
}

// A goal is a leader's commit index, and when it was asked for.
type goal struct {
	commit, term uint64
	asked        history.Time
}

// New returns a watcher of no servers.
func New(rig *system.Rig) *Watcher {
	return &Watcher{rig: rig, OnSign: func(string, system.Sign) {}, views: map[string]*view{}, members: map[string]string{}}
}

// Watch watches a server until ctx ends.
func (w *Watcher) Watch(ctx context.Context, name, address string) error {
	return w.watch(ctx, name, address, true)
}

// Observe keeps up with a server that another lab watches. It neither probes it nor records what it says.
func (w *Watcher) Observe(ctx context.Context, name, address string) error {
	return w.watch(ctx, name, address, false)
}

func (w *Watcher) watch(ctx context.Context, name, address string, recorded bool) error {
	contact, err := w.rig.System.Dial(address)
	if err != nil {
		return err
	}
	v := &view{contact: contact, recorded: recorded}
	w.mu.Lock()
	w.views[name] = v
	w.mu.Unlock()
	context.AfterFunc(ctx, contact.Close)
	go func() {
		// A reshape waits for a new server's first answer, so that one is sought more eagerly.
		clock.Every(ctx, period/10, func() bool { return !w.ask(ctx, name, v) })
		clock.Every(ctx, period, func() bool { w.ask(ctx, name, v); return true })
	}()
	if recorded {
		go clock.Every(ctx, period, func() bool { w.sendProbe(name, contact); return true })
	}
	return nil
}

// Follow watches the servers at the given addresses and every member that they ever name.
func (w *Watcher) Follow(ctx context.Context, addresses []string) {
	watched := map[string]bool{}
	clock.Every(ctx, period, func() bool {
		if len(watched) == 0 {
			w.introduce(ctx, addresses)
		}
		w.mu.Lock()
		members := maps.Clone(w.members)
		w.mu.Unlock()
		for name, address := range members {
			if !watched[name+" "+address] {
				watched[name+" "+address] = w.Watch(ctx, name, address) == nil
			}
		}
		return true
	})
}

func (w *Watcher) introduce(ctx context.Context, addresses []string) {
	for _, address := range addresses {
		contact, err := w.rig.System.Dial(address)
		if err != nil {
			continue
		}
		ctx, cancel := context.WithTimeout(ctx, statusPatience)
		clock.Every(ctx, period, func() bool {
			d, err := contact.Describe(ctx)
			w.mu.Lock()
			defer w.mu.Unlock()
			maps.Copy(w.members, d.Members)
			return err != nil
		})
		cancel()
		contact.Close()
	}
}

func (w *Watcher) ask(ctx context.Context, name string, v *view) bool {
	ctx, cancel := context.WithTimeout(ctx, statusPatience)
	defer cancel()
	w.mu.Lock()
	asked, known := w.rig.Now(), w.goal
	w.mu.Unlock()
	d, err := v.contact.Describe(ctx)
	if err != nil {
		return false
	}
	d.At, d.Server = w.rig.Now(), name
	notes := []history.Note{d.Status}
	for _, c := range d.Configurations {
		c.At, c.Server = d.At, name
		notes = append(notes, c)
	}
	if v.recorded {
		w.rig.Note(notes...)
	}
	if d.Fetching {
		w.OnSign(name, system.Sign{Fetching: true})
	}

	w.mu.Lock()
	defer w.mu.Unlock()
	maps.Copy(w.members, d.Members)
	if d.Leader == name && d.Term >= w.term {
		w.hearOf(name, d.Term)
		w.goal = goal{d.Commit, d.Term, asked}
	}
	for _, c := range d.Configurations {
		if c.Number > w.newest.Number || c.Number == 0 && (name == w.leader || w.newest.Voters == nil) {
			w.newest = c
		}
	}
	if v.answered = true; d.Voter && d.Term >= known.term && d.Applied >= known.commit {
		v.level = known.asked
	}
	return true
}

// Hear reads a line of a server's log, which tells of things sooner than a status would.
func (w *Watcher) Hear(server string, line []byte) {
	sign := w.rig.System.Hear(line)
	if sign == (system.Sign{}) {
		return
	}
	if sign.Elected > 0 {
		w.mu.Lock()
		w.hearOf(server, sign.Elected)
		w.mu.Unlock()
	}
	w.OnSign(server, sign)
}

func (w *Watcher) hearOf(leader string, term uint64) {
	if term > w.term {
		if leader != w.leader {
			w.rig.Say("%s leads in term %d", leader, term)
		}
		w.leader, w.term = leader, term
		w.rig.Note(history.Election{At: w.rig.Now(), Term: term})
		w.reigns = append(w.reigns, reign{leader, w.rig.Now()})
	}
}

// Leader returns the latest known leader and the contact with it, or nothing if there has been none.
func (w *Watcher) Leader() (string, system.Contact) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if v := w.views[w.leader]; v != nil {
		return w.leader, v.contact
	}
	return "", nil
}

// LeaderAt returns the latest leader that was known at the given time, or else the first after it.
func (w *Watcher) LeaderAt(t history.Time) (leader string) {
	w.mu.Lock()
	defer w.mu.Unlock()
	for _, r := range w.reigns {
		if r.since <= t || leader == "" {
			leader = r.leader
		}
	}
	return leader
}

// Newest returns the newest configuration that any server has applied.
func (w *Watcher) Newest() history.Configuration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.newest
}

// Voters returns the voters of the newest configuration, with the outgoing ones if it is joint.
func (w *Watcher) Voters() []string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Concat(w.newest.Voters, w.newest.Outgoing)
}

// Answered reports whether the server's latest process has answered yet.
func (w *Watcher) Answered(name string) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.views[name] != nil && w.views[name].answered
}

// CaughtUp reports whether the server is a voter that has applied all that a leader had committed at
// some time after since.
func (w *Watcher) CaughtUp(name string, since history.Time) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.views[name] != nil && w.views[name].level > since
}

// Probe aims the probes at a key, from now until the given time.
func (w *Watcher) Probe(shard, key int32, until history.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.probe, w.probeEnd = history.Op{Kind: history.Probe, Shard: shard, Key: key}, until
}

func (w *Watcher) sendProbe(name string, contact system.Contact) {
	w.mu.Lock()
	defer w.mu.Unlock()
	op := w.probe
	if op.Node, op.Due = int32(Number(name)), w.rig.Now(); op.Due >= w.probeEnd {
		return
	}
	w.probes.Go(func() {
		ctx, cancel := context.WithTimeout(context.Background(), probePatience)
		defer cancel()
		op.Sent = w.rig.Now()
		contact.Probe(ctx, &op)
		op.Ended = w.rig.Now()
		w.rig.Add(op)
	})
}

// Settle ends the probes, and returns when the last has been answered or given up.
func (w *Watcher) Settle() {
	w.Probe(0, 0, 0)
	w.probes.Wait()
}

// Number is the number that ends a server's name, or zero.
func Number(name string) int {
	n, _ := strconv.Atoi(name[len(strings.TrimRight(name, "0123456789")):])
	return n
}
