package powercut

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/state"
	"tenure/internal/storage/datadir"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/store"
	"tenure/verify/history"
)

// A claim is what a message says that its sender's disk holds.
type claim struct {
	id, term uint64
	vote     uint64 // Zero unless it is a vote.
	index    uint64 // Zero unless it is an acknowledgement.
}

// autopsy opens, as a server would, what a power cut has left or would have left. It requires that a server
// could start from it, and shows it to the check unless the server would rightly give it up.
//
// It costs the cluster nothing, so a run has hundreds of these for its few real cuts.
func (r *run) autopsy(of fmt.Stringer, left *volume, when string, check func(*datadir.Dir)) {
	r.count(Autopsies)
	dir, err := datadir.Open(left.quiet(), dataDir)
	if err != nil {
		r.violate(keepsRunning, "%s could not start after a power cut %s: %v", of, when, err)
		return
	}
	defer dir.Close()
	switch err := loadAll(dir); {
	case err == nil:
		check(dir)
	case !r.mayGiveUp(dir.Identity().Id):
		r.violate(honestDisk, "%s would quarantine its disk after a power cut %s: %v", of, when, err)
	}
}

// quiet returns a disk that is only there to be examined.
func (v *volume) quiet() disk.Disk {
	return disk.Disk{FS: v.mount(), Log: slog.New(slog.DiscardHandler), Fatal: func(err error) { panic(err) }}
}

// loadAll reads what a replica starts from.
func loadAll(dir *datadir.Dir) error {
	if reason := dir.Quarantined(); reason != "" {
		return errors.New(reason)
	}
	if dir.Store() == nil {
		return nil
	}
	loaded, err := state.Load(dir.Store())
	if err == nil {
		_, err = dir.Log().Load(loaded.Applied.Index)
	}
	return err
}

// imagineCut copies the disk at once, and lets the process go on.
func (r *run) imagineCut(p *process, percent int, when string, check func(*datadir.Dir)) {
	left := p.volume.afterPowerCut(percent)
	r.autopsyTurns <- struct{}{}
	go func() {
		defer func() { <-r.autopsyTurns }()
		r.autopsy(p, left, when, check)
	}()
}

// checkClaim requires that a message which is leaving would still be true if the power failed now. A later term
// makes any claim void: the vote no longer counts, and the new leader may have replaced the entries.
func (r *run) checkClaim(p *process, c claim) {
	r.imagineCut(p, 0, "as a message left", func(dir *datadir.Dir) {
		hard := dir.Log().HardState()
		_, last := dir.Log().Bounds()
		switch {
		case dir.Identity().Id != c.id && r.mayGiveUp(c.id), hard.GetTerm() > c.term:
		case c.vote != 0 && (hard.GetTerm() < c.term || hard.GetVote() != c.vote):
			r.violate(synced, "%s votes for %x in term %d, and its disk has a vote for %x in term %d", p, c.vote, c.term, hard.GetVote(), hard.GetTerm())
		case hard.GetTerm() < c.term || last.Index < c.index:
			r.violate(synced, "%s acknowledges entry %d in term %d, and its disk has entry %d and term %d", p, c.index, c.term, last.Index, hard.GetTerm())
		}
	})
}

// checkInstall requires that a state which is about to be replaced is no further on than its replacement. One
// that cannot be read has rotted, and is left to the other checks.
func (r *run) checkInstall(p *process) {
	d := p.volume.afterPowerCut(100).quiet()
	outgoing, outgoingErr := store.Inspect(d, stateDir)
	incoming, incomingErr := store.Inspect(d, incomingDir)
	if errors.Join(outgoingErr, incomingErr) == nil && incoming.Applied.Index < outgoing.Applied.Index {
		r.violate(forwards, "%s replaces a state at entry %d with one at entry %d", p, outgoing.Applied.Index, incoming.Applied.Index)
	}
}

// checkVerdict requires that data which is about to be set aside would not be used again if the server died
// first. Those who testified against it may not be there a second time.
func (r *run) checkVerdict(p *process) {
	r.count(VerdictsChecked)
	r.imagineCut(p, 0, "as its data was set aside", func(dir *datadir.Dir) {
		r.violate(diskChecked, "%s has quarantined the disk of %x, and would start from it after a power cut", p, dir.Identity().Id)
	})
}

// checkState requires that a server's state has every acknowledged write up to its own revision. Callers read
// only the leader's, so a follower's could be wrong unseen.
func (r *run) checkState(m *machine, voters []*pb.Server, writes []write) {
	r.autopsy(m, m.image(), "at the end", func(dir *datadir.Dir) {
		if dir.Store() == nil {
			r.violate(kept, "%s is a voter, and has no state", m)
			return
		}
		if known := dir.Identity().Configuration; !slices.EqualFunc(known.GetServers(), voters, sameID) {
			r.violate(kept, "%s would look for the cluster at %v", m, known)
		}
		head, err := dir.Store().Head()
		for i := 0; i < len(writes) && err == nil; i++ {
			w := writes[i]
			var answer *pb.Answer
			answer, err = state.Query(dir.Store(), readOf(w.shard, w.key))
			stored := answer.GetGetMeta()
			replaced := stored.GetRevision() > w.revision
			if err == nil && w.revision <= head.Revision && !replaced && history.Identify(stored.GetValue()) != w.value {
				r.violate(kept, "%s is at revision %d, and lacks the write of revision %d", m, head.Revision, w.revision)
			}
		}
		if err != nil {
			r.violate(kept, "%s cannot read its state: %v", m, err)
		}
	})
}

func sameID(a, b *pb.Server) bool { return a.Id == b.Id }

// watchID requires that a machine keeps its id, unless it has been given a reason not to.
func (r *run) watchID(m *machine) {
	var id uint64
	for ; r.ctx.Err() == nil && !m.isScrapped(); sleep(r.ctx, 200*time.Millisecond) {
		now := r.describe(m).GetServer().GetId()
		if now == 0 || now == id {
			continue
		}
		if id != 0 && !r.mayGiveUp(id) {
			r.violate(honestDisk, "%s has given up the id %x", m, id)
		}
		id = now
	}
}

// describe returns nil if the server does not answer.
func (r *run) describe(m *machine) (d *pb.Description) {
	_ = r.callAt(m, func(ctx context.Context, server pb.ClusterServiceClient) (err error) {
		d, err = server.Describe(ctx, &pb.DescribeRequest{})
		return err
	})
	return d
}

// callAt gives one server a second for a call.
func (r *run) callAt(m *machine, call func(context.Context, pb.ClusterServiceClient) error) error {
	conn, err := r.operator.Conn.Server(m.address())
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.ctx, time.Second)
	defer cancel()
	return call(ctx, pb.NewClusterServiceClient(conn))
}

// excuse lets a server give up an id: its disk is about to be spoilt, or the change that it joined for cancelled.
func (r *run) excuse(id uint64) { r.excused.Store(id, true) }

func (r *run) mayGiveUp(id uint64) bool {
	_, excused := r.excused.Load(id)
	return excused
}
