package leader

import (
	"fmt"
	"maps"
	"slices"
	"sort"
	"strings"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica/peers"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

const (
	commitSampleEvery = timing.Gossip
	lagWindow         = 1200 // A minute of samples.
	// What a server says of its progress is one round of gossip old, in which a busy leader commits about this
	// many entries.
	newLeaderSlack = 256
)

// followers follows how well the other servers keep up.
type followers struct {
	*Post
	commits   []commitAt // The last lagWindow of them, to turn a position into a time.
	keepingUp map[uint64]mono.Instant
	deafSince map[uint64]mono.Instant
	reseated  map[uint64]int        // How many seats each server has been given since it last ran for a minute.
	uselessAt map[link]mono.Instant // For the links that have been so within the probation.
	heardFrom map[link]mono.Instant // Since when the first server has said, without a break, that it hears the second.
	// Since when we could have expected to hear from every server of the configuration.
	expectedSince mono.Instant
	returnedAt    mono.Instant // When a server last restarted, or began to keep up.
}

// A link is between two servers. Where the direction does not matter, the lower id is first.
type link [2]uint64

type commitAt struct {
	index uint64
	at    mono.Instant
}

// track notes who is keeping up.
func (f *followers) track() {
	if n := len(f.commits); n == 0 || f.Env.Since(f.commits[n-1].at) >= commitSampleEvery {
		f.commits = append(f.commits[max(0, n+1-lagWindow):], commitAt{f.Raft.Hard().GetCommit(), f.Env.Now})
		f.trackLinks()
	}
	for _, s := range f.State.Members.Config().Servers {
		switch {
		case !f.current(s.Id):
			delete(f.keepingUp, s.Id)
		case !f.keepsUp(s.Id):
			f.keepingUp[s.Id] = f.Env.Now
			f.returnedAt = f.Env.Now
		}
		if f.keepsUp(s.Id) && f.Env.Since(f.Peers.Get(s.Id).MetAt) > peers.Memory {
			delete(f.reseated, s.Id)
		}
		f.returnedAt = max(f.returnedAt, f.Peers.Get(s.Id).MetAt) // A restart may be too quick to be seen above.
		switch _, was := f.deafSince[s.Id]; {
		case !f.Peers.Live(s.Id) || f.Peers.Linked(f.Env.ID, s.Id):
			delete(f.deafSince, s.Id)
		case !was:
			f.deafSince[s.Id] = f.Env.Now
		}
	}
}

// trackLinks does not wait for a change, since a removal is judged the moment that it is asked for.
func (f *followers) trackLinks() {
	maps.DeleteFunc(f.uselessAt, func(_ link, at mono.Instant) bool { return f.Env.Since(at) >= membership.ProbationTime })
	servers := f.State.Members.Config().Servers
	for _, a := range servers {
		for _, b := range servers {
			f.trackHearing(link{a.Id, b.Id})
			if a.Id < b.Id && f.useless(a.Id, b.Id) {
				f.uselessAt[link{a.Id, b.Id}] = f.Env.Now
			}
		}
	}
}

// trackHearing takes a gap in gossip for a break. A server that has been frozen still names those that it heard before.
func (f *followers) trackHearing(l link) {
	p := f.Peers.Get(l[0])
	hears := f.Env.Since(p.GossipAt) < timing.Live/2 && !f.Peers.Thawing() && slices.Contains(p.Gossip.GetHears(), l[1])
	if _, did := f.heardFrom[l]; !hears {
		delete(f.heardFrom, l)
	} else if !did {
		f.heardFrom[l] = f.Env.Now
	}
}

// hearsMore reports whether a server has long heard every voter that we do, and one that we do not. A voter that loses packets
// on all its links is heard by each server only now and then, and moves no leader.
func (f *followers) hearsMore(id uint64) (more bool) {
	for _, s := range f.State.Members.Config().Servers {
		since, hears := f.heardFrom[link{id, s.Id}]
		steadily := hears && f.Env.Since(since) > membership.ProbationTime
		switch {
		case s.Role != pb.Voter || s.Id == id:
		case !f.Peers.Live(s.Id) && f.Peers.Silence(s.Id) > timing.Live: // A long turn of its loop is not enough.
			more = more || steadily && !f.Peers.Parted(s.Id)
		case !steadily:
			return false
		}
	}
	return more
}

// unproved reports whether a link has yet to pass its probation. One that loses large packets looks well until a probe has been
// missed, each time that it comes up. A restart may be too quick for it to be seen to go down.
func (f *followers) unproved(a, b uint64) bool {
	restarted := func(id uint64) bool {
		return id != f.Env.ID && f.Env.Since(f.Peers.Get(id).MetAt) < membership.ProbationTime
	}
	_, lately := f.uselessAt[link{min(a, b), max(a, b)}]
	return a != b && (lately || restarted(a) || restarted(b))
}

// beginAgain is for a leader that has just taken office. While it committed nothing no server could fall behind, not
// even one that its appends never reach, so that time is no part of a newcomer's probation.
func (f *followers) beginAgain() {
	f.expectedSince = f.Env.Now
	clear(f.keepingUp)
	f.track()
}

func (f *followers) current(id uint64) bool {
	g := f.Peers.Get(id).Gossip
	lag, known := f.lag(g.GetStored())
	return id == f.Env.ID || f.Peers.Live(id) && g.GetStage() == pb.Description_MEMBER && f.Raft.Counts(id) && known && lag <= f.maxLag(id)
}

// received adds up the entries that the voters have acknowledged, and the bytes of snapshots that they have fetched instead.
func (f *followers) received() (entries, bytes uint64) {
	for _, s := range f.State.Members.Config().Servers {
		if s.Role == pb.Voter {
			entries += f.Raft.Progress(s.Id).Match
			bytes += f.Peers.Get(s.Id).Gossip.GetDownload().GetBytes()
		}
	}
	return entries, bytes
}

func (f *followers) keepsUp(id uint64) bool {
	_, is := f.keepingUp[id]
	return is
}

// maxLag asks of a server that it does not fall behind, and not that it is quick. One that is being
// probed takes an entry in about four syncs. A learner's own disk earns it nothing: commits would wait for all that it
// lacked, from the moment that its vote was needed.
func (f *followers) maxLag(id uint64) time.Duration {
	sync := f.Disks.UsualCommit()
	if f.State.Members.Config().Server(id).GetRole() == pb.Voter {
		sync = max(sync, f.Disks.UsualSync(id))
	}
	return max(membership.MaxLag, 6*sync)
}

// lag says how long ago the commit index passed a position, up to about a minute. If that was before
// we began to look, it may have been any time longer.
func (f *followers) lag(position uint64) (lag time.Duration, known bool) {
	commits := f.commits
	switch passed := sort.Search(len(commits), func(i int) bool { return commits[i].index > position }); {
	case passed == len(commits):
		return 0, true
	case passed == 0 && position+newLeaderSlack < commits[0].index:
		return f.Env.Since(commits[0].at), false
	default:
		return f.Env.Since(commits[passed].at), true
	}
}

func (f *followers) health(id uint64) membership.Health {
	h := membership.Health{KeepingUpSince: mono.Never, MaxLag: f.maxLag(id), Build: f.Peers.Get(id).Gossip.GetBuild()}
	if id == f.Env.ID {
		h.Build = f.Env.Build
	}
	if f.Peers.SpareBuild(id).Knows(wire.ServedAt(f.State.Members.Version())) {
		h.Spare = f.Peers.SpareInPlaceOf(id)
	}
	if f.keepsUp(id) {
		h.KeepingUpSince = f.keepingUp[id]
	}
	if f.Peers.Live(id) {
		h.Live = f.Peers.Get(id).HeardAt >= f.expectedSince // A limit on silence that has grown would bring the dead back.
	} else {
		h.Silence = f.Env.Since(max(f.Peers.Get(id).HeardAt, f.expectedSince))
	}
	for _, s := range f.State.Members.Config().Servers {
		if f.useless(id, s.Id) {
			h.CutFrom = append(h.CutFrom, s)
		} else if f.unproved(id, s.Id) {
			h.NewlyLinked = append(h.NewlyLinked, s)
		}
	}
	return h
}

// walledIn reports whether a change is in flight that needs more links from one of its new voters.
func (f *followers) walledIn(s *pb.Server, h membership.Health) bool {
	change := f.State.Members.Change()
	switch {
	case change == nil, s.Leaving:
		return false
	case change.Phase == pb.Change_CATCHING_UP && s.Joining:
		return !h.Reaches(change.From, change.To)
	case change.Phase == pb.Change_CATCHING_UP:
		return !h.Reaches(change.To)
	}
	return !h.Reaches(membership.Deciders(f.State.Members.Config())...)
}

// badLinks returns the running voters with which a running voter has a link that fails a test. The leader's own work may not need
// those links, and then nothing else shows that they are bad until it has been lost.
func (f *followers) badLinks(id uint64, bad func(a, b uint64) bool) (others []*pb.Server) {
	config := f.State.Members.Config()
	runs := func(s *pb.Server) bool { return s.GetRole() == pb.Voter && f.keepsUp(s.Id) && f.Peers.Live(s.Id) }
	if !runs(config.Server(id)) {
		return nil
	}
	for _, s := range config.Servers {
		if runs(s) && bad(id, s.Id) {
			others = append(others, s)
		}
	}
	return others
}

func (f *followers) missing(a, b uint64) bool { return !f.Peers.Linked(a, b) }
func (f *followers) useless(a, b uint64) bool { return f.missing(a, b) || f.Peers.LosesLarge(a, b) }

// tolerated counts one end of each bad link as having failed already, so that the rest all reach each other. It takes the
// server with the most such links first, or one that reached nobody could be counted in place of all the others.
func (f *followers) tolerated() int {
	config, failed := f.State.Members.Config(), map[uint64]bool{}
	for _, s := range config.Servers {
		failed[s.Id] = !f.sound(s.Id)
	}
	bad := func(s *pb.Server) int {
		return len(f.badLinks(s.Id, func(a, b uint64) bool { return !failed[a] && !failed[b] && f.useless(a, b) }))
	}
	for {
		worst := slices.MaxFunc(config.Servers, func(a, b *pb.Server) int { return bad(a) - bad(b) })
		if bad(worst) == 0 {
			return max(0, membership.Margin(func(id uint64) bool { return !failed[id] }, membership.Deciders(config)...))
		}
		failed[worst.Id] = true
	}
}

// sound is what both readiness and the count of failures ask of a server, beside its links. While nothing is written, its lag would not
// show that it is deaf, or that its disk has hung. One that callers cannot reach could not lead, or link with a server that restarted.
func (f *followers) sound(id uint64) bool {
	return f.keepsUp(id) && !f.deaf(id) && !f.Disks.Hung(id) && f.Peers.ShutOut(id) == 0
}

// CountsOn is the rule of readiness. A bad link counts against both its ends, unless one of them has no good link, and so is as good as down.
func (t *Term) CountsOn(id uint64) bool {
	f := &t.followers
	linked := func(s *pb.Server) bool {
		return f.badLinks(s.Id, func(a, b uint64) bool { return a != b && !f.useless(a, b) }) != nil
	}
	cutFrom := f.badLinks(id, f.useless)
	return f.sound(id) && !t.dispatcher.room.leansOnOthers(id) && (cutFrom == nil || linked(t.State.Members.Config().Server(id)) && !slices.ContainsFunc(cutFrom, linked))
}

func (f *followers) takesPart(id uint64) bool { return f.Peers.Live(id) && !f.deaf(id) }

// deaf reports whether we hear a server that does not hear us. While nothing is written, its lag would not show that.
func (f *followers) deaf(id uint64) bool {
	since, is := f.deafSince[id]
	return is && f.Env.Since(since) > timing.Live
}

func (f *followers) progress(s *pb.Server) *pb.Progress {
	g, health := f.Peers.Get(s.Id).Gossip, f.health(s.Id)
	stored := g.GetStored()
	if s.Id == f.Env.ID {
		stored = f.State.StoredIndex()
	}
	commit := f.Raft.Hard().GetCommit()
	lag, _ := f.lag(stored)
	p := &pb.Progress{
		Id: s.Id, Name: s.Name, Live: f.takesPart(s.Id), Deaf: f.deaf(s.Id), Download: g.GetDownload(), Build: health.Build,
		Lag: durationpb.New(lag), LagEntries: commit - min(stored, commit),
		Ready: health.MayVote(f.Env.Now) || s.Role == pb.Voter && health.KeepingUp(),
	}
	switch missing, choked := f.badLinks(s.Id, f.missing), f.badLinks(s.Id, f.Peers.LosesLarge); {
	case f.Peers.Parted(s.Id):
		p.Live, p.Ready = true, false
		p.Reason = "it takes no part, since it has committed history that the cluster lacks"
	case p.Deaf:
		p.Ready = false
		p.Reason = "it runs, but takes no part, since nothing from the leader reaches it at " + s.RaftAddress
	case p.Live && f.Disks.Hung(s.Id):
		p.Ready = false
		p.Reason = "its disk has stalled"
	case p.Live && f.Peers.ShutOut(s.Id) != 0:
		p.Ready = false
		p.Reason = "new callers cannot reach it: " + f.Peers.Checkup(s.Id).Why
	case health.KeepingUp() && f.walledIn(s, health) && (s.Joining || choked != nil || f.State.Members.Config().Joint):
		p.Ready = false
		p.Reason = "it has no link with " + listLinks(health.CutFrom)
		if narrow := slices.DeleteFunc(health.CutFrom, func(other *pb.Server) bool { return f.missing(s.Id, other.Id) }); len(narrow) > 0 {
			p.Reason = losesLarge(narrow)
		}
	case missing != nil && f.State.Members.Change() == nil: // During one, only what holds it up is named.
		p.Ready = false
		p.Reason = "it has no link with " + listLinks(missing)
	case choked != nil && f.State.Members.Change() == nil:
		p.Ready = false
		p.Reason = losesLarge(choked)
	case p.Ready:
	case health.Spare != nil:
		p.Reason = "it has lost its data, and a spare answers at its address"
	case f.Peers.SpareInPlaceOf(s.Id) != nil:
		p.Reason = "it has lost its data, and the spare at its address " + membership.Misfit(f.Peers.SpareBuild(s.Id), f.State.Members.Version())
	case !p.Live:
		p.Reason = "it does not answer at " + s.RaftAddress
	case p.Download.GetTrouble() != "":
		p.Reason = "its download is in trouble: " + p.Download.Trouble
	case p.Download != nil && p.Download.Index != 0 && p.Download.Index < f.Raft.Base():
		p.Reason = "the log has outrun its download and passed the size limit; it needs a faster link, fewer writes, or more room for the voters' logs"
	case p.Download != nil || g.GetStage() == pb.Description_JOINING:
		p.Reason = "it is downloading a snapshot"
	case g.GetStage() == pb.Description_VERIFYING:
		p.Reason = "it has restarted, and takes no part until its disk is confirmed"
	case !f.Raft.Counts(s.Id):
		p.Reason = "it has restarted, and has yet to get its vote back"
	case f.Disks.Delay(s.Id) > timing.Stall:
		p.Reason = "its disk is slow or has stalled, or it is stopping"
	case !health.KeepingUp():
		p.Reason = fmt.Sprintf("it is %d entries behind", p.LagEntries)
	default:
		p.Reason = "it has only just caught up"
	}
	return p
}

func losesLarge(with []*pb.Server) string {
	return "large packets are lost or held up between it and " + listLinks(with) + "; check the MTU"
}

func listLinks(servers []*pb.Server) string {
	var links []string
	for _, s := range servers {
		links = append(links, fmt.Sprintf("%s at %s", s.Name, s.RaftAddress))
	}
	return strings.Join(links, ", ")
}
