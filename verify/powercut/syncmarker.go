package powercut

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/hosting"
	"tenure/internal/core/timing"
)

// A memory is what a machine keeps outside its volume, until it loses power.
type memory struct {
	mu          sync.Mutex
	testimonies map[uint64]hosting.Testimony
}

func (m *memory) clear() {
	m.mu.Lock()
	defer m.mu.Unlock()
	clear(m.testimonies)
}

// Recall, with Record, makes a process its server's datadir.SyncMarker.
func (p *process) Recall(id uint64) hosting.Testimony {
	m := &p.machine.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	_, opened := p.machine.run.openedIDs.LoadOrStore(id, true)
	if _, remembered := m.testimonies[id]; remembered || !opened {
		p.mayBeSure.Store(id, true)
	}
	return m.testimonies[id]
}

func (p *process) Record(id uint64, t hosting.Testimony) error {
	m := &p.machine.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	if !p.dead() {
		m.testimonies[id] = t
		maps.DeleteFunc(m.testimonies, func(_ uint64, t hosting.Testimony) bool { return t == hosting.Testimony{} })
	}
	return nil
}

// rollBackApart puts back a disk's old blocks under a sync marker that has seen more, or after a reboot. The server returns among as
// many others as make a majority with it, and must take no part until the rest are back.
func (r *run) rollBackApart(dice *rand.Rand, voters []*pb.Server) {
	defer r.shelter()()
	voters = shuffled(dice, voters)
	victim, m := voters[0], r.machine(voters[0].Name)
	r.await(m.name+" has caught up", r.hasCaughtUp(m))
	old := m.image()
	before := r.describe(m).GetAppliedIndex()
	if !r.await(m.name+" has stored more", func() bool {
		r.addEntries(1)
		return before != 0 && r.describe(m).GetAppliedIndex() > before+10
	}) {
		return
	}
	var apart []string
	for _, s := range voters[:(len(voters)+1)/2] {
		apart = append(apart, s.Name)
	}
	heal := r.network.partition(apart)
	r.logf("%s (%x) is rolled back, with %v cut off", m, victim.Id, apart)
	r.count(DisksRolledBackApart)
	r.excuse(victim.Id)
	m.replaceVolume(func(*volume) *volume { return old })
	if dice.IntN(4) == 0 {
		m.memory.clear()
	}
	old.mustWait.Store(victim.Id)
	m.start()
	sleep(r.ctx, 3*timing.RestartGrace)
	old.mustWait.Store(0)
	heal()
	r.awaitAllApplied(voters)
}

// acceptRisk is the operator's answer to servers that have lost power, and wait only for one that has come back empty, or for one whose
// disk this run has spoilt and that has set it aside as damaged.
func (r *run) acceptRisk() {
	if calm := r.calmSince.Load(); calm == nil || time.Since(*calm) < time.Second {
		return
	}
	damaged := func(a *pb.Aside) bool {
		_, spoilt := r.spoilt.Load(a.ServerId)
		return spoilt && !a.Whole
	}
	for _, m := range r.machines() {
		awaits := r.describe(m).GetAwaits()
		if len(awaits) != 1 {
			continue
		}
		if lost := r.machine(awaits[0]); lost == r.emptied.Load() || slices.ContainsFunc(r.describe(lost).GetAsides(), damaged) {
			r.count(RisksAccepted)
			_ = r.callAt(m, func(ctx context.Context, server pb.ClusterServiceClient) error {
				_, err := server.AcceptRisk(ctx, &pb.AcceptRiskRequest{})
				return err
			})
		}
	}
}
