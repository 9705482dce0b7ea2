package world

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/hosting"
	"tenure/internal/core/replica"
	"tenure/internal/core/replica/lifecycle"
	"tenure/internal/core/wire"
)

// A witness is what a machine remembers of its server's disk until it loses power. This file keeps the rules of package hosting.
type witness struct {
	hosting.Testimony
	of uint64 // The id.
}

// beginRun is for a process that starts on the disk, and says what is known of that.
func (s *Server) beginRun() (trust lifecycle.Trust) {
	witnessed := s.Witnessed()
	if witnessed {
		s.disk.Identity = s.witness.Heard.Restore(s.disk.Identity)
	}
	s.heard = hosting.HeardIn(s.disk.Identity)
	s.witness = witness{}
	s.runs++
	s.disk.run = 2*s.runs + 1
	s.disk.runs = hosting.WithRun(s.disk.runs, s.disk.run)
	if witnessed {
		trust = lifecycle.Witnessed(s.disk.runs)
	}
	return trust
}

// Witnessed reports whether the machine would vouch for the disk, were its process to start again.
func (s *Server) Witnessed() bool {
	return !s.w.NoWitnesses && s.witness.of == s.ID() && s.witness.Vouches(s.disk.run, s.disk.writes)
}

// testify comes between each sync and the news of it.
func (h *host) testify() {
	if h.sure = h.sure || h.replica.Sure(); h.sure {
		h.witness = witness{hosting.Testimony{Run: h.disk.run, NextRun: h.disk.run, Writes: h.disk.writes, Heard: h.heard}, h.ID()}
	}
}

// hear comes before anything is sent.
func (h *host) hear(identity *wire.Identity) {
	if h.heard = hosting.HeardIn(identity); h.sure {
		h.witness.Heard = h.heard
	}
}

// startSpare starts a replica under an id that this very process has drawn.
func (s *Server) startSpare() {
	s.beginRun()
	disk := s.disk.load()
	if !s.w.NoWitnesses {
		disk.Trust = lifecycle.Witnessed(disk.Runs)
	}
	s.boot(disk)
}

// AcceptRisk is `tenure cluster accept-risk`, at one server.
func (s *Server) AcceptRisk() {
	if s.Up() {
		s.logf("is told to accept the risk")
		s.Do((*replica.Replica).AcceptRisk)
	}
}

// An Image is a copy of a whole machine, its memory included, as far as that bears on trust.
type Image struct {
	disk    *Disk
	witness witness
	process *process // If it was running when the server moved.
}

type process struct {
	trust lifecycle.Trust
	heard hosting.Heard
}

func (s *Server) Image() Image { return Image{disk: s.Disk(), witness: s.witness} }

// ResumeImage takes the machine back to an image. The process goes on as sure of its disk as it was then.
func (s *Server) ResumeImage(image Image) {
	s.PowerOff()
	s.RestoreBlocks(image.disk)
	s.witness = image.witness
	s.Start()
}

// Freeze takes the server's machine out of the world, which stays on, and returns it.
func (s *Server) Freeze() Image {
	var running *process
	if h := s.host; h != nil {
		running = &process{h.replica.Trust(), s.heard}
		h.land(len(h.appends))
	}
	s.Kill()
	first := s.Image()
	first.process = running
	return first
}

// Move starts a snapshot of the server's disk on another machine, and returns the first.
func (s *Server) Move() Image {
	first := s.Freeze()
	s.logf("moves to another machine")
	s.witness = witness{}
	s.Start()
	return first
}

// MoveBack stops the server, and leaves it on the machine that it had moved from, whose witness still vouches for the disk there.
func (s *Server) MoveBack(first Image) {
	s.RestoreBlocks(first.disk)
	s.witness = first.witness
}

// Return is MoveBack, for a first machine that was only frozen. Its process goes on in the same run, as sure of its disk as it was.
func (s *Server) Return(first Image) {
	s.MoveBack(first)
	if first.process == nil {
		s.Start()
		return
	}
	s.logf("thaws on its first machine")
	s.off, s.heard = false, first.process.heard
	s.disk.Identity = s.heard.Restore(s.disk.Identity)
	disk := s.disk.load()
	disk.Trust = first.process.trust
	s.boot(disk)
}

// BorneOut reports whether the server is witnessed, and no other has a note that is not of one of its disk's runs. Until it takes part,
// none of those that it will meet may be about to find that it has slept through a change of voters, or through too much to tell.
func (s *Server) BorneOut(meets []*Server) bool {
	checked := s.Up() && s.Status().Description.Stage == pb.Description_MEMBER
	return s.Witnessed() && !slices.ContainsFunc(s.w.Servers, func(other *Server) bool {
		return !checked && other != s && slices.Contains(meets, other) && other.hasSlept() || slices.ContainsFunc(other.heard.Notes[:], func(note struct{ Server, Run uint64 }) bool {
			return note.Server == s.ID() && !slices.Contains(s.disk.runs, note.Run)
		})
	})
}

// LoseSaves is for a server that has been killed before its identity was saved again after a backup.
func (s *Server) LoseSaves(backup *Disk) { s.disk.Identity = backup.Identity }

func (s *Server) hasSlept() bool {
	last := s.heard.Under
	newest := s.w.Config().Number
	ended := func(c *pb.Configuration) bool {
		matters := slices.ContainsFunc(c.GetServers(), (*pb.Server).GetLeaving) || c.Server(s.ID()).GetJoining()
		return c.GetJoint() && matters && last <= c.Number && c.Number < newest
	}
	return last != 0 && s.w.Config().Server(s.ID()).GetRole() == pb.Voter && (newest > last+4 || slices.ContainsFunc(s.w.configurations, ended))
}
