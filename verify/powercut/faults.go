package powercut

import (
	"context"
	"fmt"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"tenure/internal/storage/datadir"
)

const (
	// An ambush waits this long for a rare change to a disk, and then settles for the next sync.
	ambushTime = time.Second
	// The nth change of a kind springs an ambush, or has an autopsy, with a chance of this over n. So the one
	// rename that installs a snapshot is as likely to be hit as all the thousands of syncs of the log.
	ambushChance, autopsyChance = 0.1, 0.3
)

// weather is the faults that strike at any time, and mend by themselves.
type weather struct {
	// Each fault shares this for as long as it lasts.
	striking sync.RWMutex
	// While any shelter is up no fault starts. Once the last has mended it is calm.
	sheltering sync.Mutex
	shelters   int
	calmSince  atomic.Pointer[time.Time]

	ambush atomic.Pointer[ambush]
	made   sync.Map // Of each kind of change, an *atomic.Int64 that counts them.
}

// An ambush is a fault that waits to strike just before some change to a disk takes effect.
type ambush struct {
	since  time.Time
	strike func(*process, change)
	sprung chan struct{}
}

// A fault draws what it will do, and returns a function that does it and mends it again.
type fault func(r *run, dice *rand.Rand) func()

var faults = []fault{
	(*run).powerCut, (*run).powerCut, (*run).powerCut, (*run).powerCut,
	(*run).kill, (*run).restart, (*run).failDisk, (*run).partition, (*run).slowDisk, (*run).slowPart,
}

// storm starts faults until the context ends. They overlap, so some strike a server that is recovering.
func (r *run) storm(ctx context.Context) {
	dice := r.dice(faultStream)
	for {
		sleep(ctx, time.Duration(dice.ExpFloat64()*float64(r.faultEvery)))
		if ctx.Err() != nil {
			return
		}
		strike := pick(dice, faults...)(r, dice)
		if r.striking.TryRLock() {
			go func() {
				defer r.striking.RUnlock()
				strike()
			}()
		}
	}
}

// shelter waits for every fault to mend, and keeps more from starting until it is left.
func (w *weather) shelter() (leave func()) {
	w.sheltering.Lock()
	defer w.sheltering.Unlock()
	w.shelters++
	if w.shelters == 1 {
		w.striking.Lock()
		w.calmSince.Store(new(time.Now()))
	}
	return func() {
		w.sheltering.Lock()
		defer w.sheltering.Unlock()
		w.shelters--
		if w.shelters == 0 {
			w.calmSince.Store(nil)
			w.striking.Unlock()
		}
	}
}

// syncTime is the longest that a sync takes, on a disk that has not been slowed.
func (r *run) syncTime(c change) time.Duration {
	switch {
	case r.calmSince.Load() != nil:
		return min(r.maxSync, time.Millisecond)
	case c.path == downloading:
		return r.maxDownloadSync
	}
	return r.maxSync
}

// numbers are those in the names of Pebble's files, and of things in scratch/.
var numbers = regexp.MustCompile(`[0-9a-f]*[0-9][0-9a-f]*`)

func (c change) String() string { return c.call + " " + strings.ReplaceAll(c.path, dataDir+"/", "") }

// renames reports whether the change moves a path to one that begins as given.
func (c change) renames(from, to string) bool {
	return c.call == "rename" && strings.HasPrefix(c.path, from+" to "+to)
}

// beforeChange is where a disk's every change can be the last. A sync has taken its time by now.
func (r *run) beforeChange(p *process, c change) {
	counter, _ := r.made.LoadOrStore(numbers.ReplaceAllString(c.String(), "N"), new(atomic.Int64))
	n := float64(counter.(*atomic.Int64).Add(1))
	switch {
	case c.renames(stateDir, ""):
		r.count(StatesReplaced)
		r.checkInstall(p)
	case c.renames(homeDir, asideDir):
		r.checkVerdict(p)
	}
	if rand.Float64() < autopsyChance/n {
		percent := survivals[rand.IntN(len(survivals))]
		r.imagineCut(p, percent, fmt.Sprintf("just before %q, with %d%% of the unsynced", c, percent), r.countTrimmed)
	}
	a := r.ambush.Load()
	due := a != nil && (rand.Float64() < ambushChance/n || c.call == syncCall && time.Since(a.since) > ambushTime)
	if !due || !r.ambush.CompareAndSwap(a, nil) {
		return
	}
	defer close(a.sprung)
	a.strike(p, c)
}

func (r *run) countTrimmed(dir *datadir.Dir) {
	if base, _ := dir.Log().Bounds(); base.Index > 1 {
		r.count(ShortLogsOpened)
	}
}

// lieInWait returns once it has struck, or at once if another ambush is waiting.
func (r *run) lieInWait(strike func(*process, change)) {
	a := &ambush{since: time.Now(), strike: strike, sprung: make(chan struct{})}
	if !r.ambush.CompareAndSwap(nil, a) {
		return
	}
	select {
	case <-a.sprung:
	case <-time.After(2 * ambushTime): // Every machine is off.
		if !r.ambush.CompareAndSwap(a, nil) {
			<-a.sprung
		}
	}
}

// survivals are the percentages of unsynced blocks and names that a power cut may leave.
var survivals = []int{0, 0, 50, 90}

// powerCut strikes the machine that is changing its disk, and with it none, half or all of the others.
func (r *run) powerCut(dice *rand.Rand) func() {
	percent, halves, own := pick(dice, survivals...), pick(dice, 0, 0, 1, 2), fork(dice)
	return func() {
		var victims []*machine
		r.lieInWait(func(p *process, c change) {
			others := slices.DeleteFunc(shuffled(own, r.machines()), func(m *machine) bool { return m == p.machine })
			victims = append(others[:(len(others)*halves+1)/2], p.machine)
			cutPower(percent, victims...)
			r.count([]Event{CutsOfOne, CutsOfAMajority, CutsOfAll}[halves])
			r.logf("power cut of %v just before %s does %q, leaving %d%% of the unsynced", victims, p, c, percent)
		})
		r.startLater(own, victims...)
	}
}

// kill leaves writes unsynced that the next process can read, and that a power cut can still take from it.
func (r *run) kill(dice *rand.Rand) func() {
	own := fork(dice)
	return func() {
		var victims []*machine
		r.lieInWait(func(p *process, c change) {
			victims = append(victims, p.machine)
			p.kill()
			r.count(Kills)
			r.logf("%s is killed just before it does %q", p, c)
		})
		r.startLater(own, victims...)
	}
}

// failDisk must stop the server, and must not cost it its data.
func (r *run) failDisk(dice *rand.Rand) func() {
	own := fork(dice)
	return func() {
		var victim *process
		r.lieInWait(func(p *process, c change) {
			victim = p
			p.diskFailed.Store(true)
			r.count(FailedDisks)
			r.logf("the disk of %s begins to fail just before it does %q", p, c)
		})
		if victim != nil {
			victim.awaitEnd("its disk failed")
			r.startLater(own, victim.machine)
		}
	}
}

func (r *run) restart(dice *rand.Rand) func() {
	own := fork(dice)
	return func() {
		m := pick(own, r.machines()...)
		r.logf("%s is asked to stop", m)
		m.stop()
		r.count(Stops)
		r.startLater(own, m)
	}
}

// startLater starts each machine after an outage of its own, and returns when all are on.
func (r *run) startLater(dice *rand.Rand, machines ...*machine) {
	var off sync.WaitGroup
	for _, m := range machines {
		outage := r.outage(dice)
		off.Go(func() {
			sleep(r.ctx, outage)
			m.start()
		})
	}
	off.Wait()
}

// outage is mostly brief, and sometimes long enough for the others to cut their logs.
func (r *run) outage(dice *rand.Rand) time.Duration {
	return upTo(dice, pick(dice, 20*time.Millisecond, 300*time.Millisecond, 300*time.Millisecond, 3*time.Second))
}

func (r *run) partition(dice *rand.Rand) func() {
	lasts, own := r.outage(dice)+200*time.Millisecond, fork(dice)
	return func() {
		machines := shuffled(own, r.machines())
		var hosts []string
		for _, m := range machines[:1+own.IntN(len(machines)/2)] {
			hosts = append(hosts, m.name)
		}
		r.logf("%v are cut off for %v", hosts, lasts)
		r.count(Partitions)
		defer r.network.partition(hosts)()
		sleep(r.ctx, lasts)
	}
}

func (r *run) slowDisk(dice *rand.Rand) func() {
	by, lasts, own := upTo(dice, pick(dice, 50*time.Millisecond, time.Second)), upTo(dice, 3*time.Second), fork(dice)
	return func() {
		m := pick(own, r.machines()...)
		r.logf("the syncs of %s take %v longer, for %v", m, by, lasts)
		r.count(SlowDisks)
		m.slowBy.Add(int64(by))
		defer m.slowBy.Add(-int64(by))
		sleep(r.ctx, lasts)
	}
}

// A lag slows the syncs of one part of a data directory.
type lag struct {
	part string
	by   time.Duration
}

// slowPart lets the other parts of a directory get well ahead of one, as a disk that is slow all over never
// does. Each of its syncs ends with an autopsy, since that is when the parts are furthest apart.
func (r *run) slowPart(dice *rand.Rand) func() {
	l := &lag{part: pick(dice, logDir, logDir, stateDir, identityFile), by: upTo(dice, time.Second)}
	lasts, own := upTo(dice, 3*time.Second), fork(dice)
	return func() {
		m := pick(own, r.machines()...)
		r.logf("the syncs of %s on %s take %v longer, for %v", l.part, m, l.by, lasts)
		m.lag.Store(l)
		defer m.lag.CompareAndSwap(l, nil)
		sleep(r.ctx, lasts)
	}
}
