package world

import (
	"slices"

	"tenure/internal/core/hosting"
	"tenure/internal/core/membership"
	"tenure/internal/core/replica"
	"tenure/internal/core/replica/lifecycle"
)

// A sync marker is what a machine remembers of its server's disk until it loses power. This file keeps the rules of package hosting.
type syncMarker struct {
	hosting.Testimony
	of uint64 // The id.
}

// beginRun is for a process that starts on the disk, and reports whether it goes on with the run that the last one had.
func (s *Server) beginRun() (markerVouches bool) {
	var recalled hosting.Testimony
	if s.MarkerVouches() {
		recalled = s.syncMarker.Testimony
	}
	s.syncMarker.of = s.ID()
	s.syncMarker.Testimony, markerVouches = recalled.Begin(s.disk.start, s.disk.writes, func() uint64 { s.draws++; return 2 * s.draws })
	s.disk.start = s.syncMarker.NextStart
	return markerVouches
}

// MarkerVouches reports whether the machine would vouch for the disk, were its process to start again.
func (s *Server) MarkerVouches() bool {
	return !s.w.NoSyncMarkers && s.syncMarker.of == s.ID() && s.syncMarker.Vouches(s.disk.start, s.disk.writes)
}

// Seated reports whether the log has committed a seat to the run that the server is in, or would be in if it were started.
func (s *Server) Seated() bool {
	return (s.Up() || s.MarkerVouches()) && s.syncMarker.Run == s.w.members.Seat(s.ID())
}

// SeatedAmong reports whether the server is in its seated run or in a continued run of that, and one of the servers knows that seat to be committed.
// Otherwise they count neither run, and rightly wait.
func (s *Server) SeatedAmong(servers []*Server) bool {
	index, continued := s.w.seatedAt[s.ID()], s.Up() && slices.Contains(s.host.forebears, s.w.members.Seat(s.ID()))
	return (s.Seated() || continued) && slices.ContainsFunc(servers, func(other *Server) bool {
		stored := max(other.disk.Hard.GetCommit(), other.disk.Identity.GetCommitHint().GetIndex())
		return stored >= index || other.Up() && other.Status().Description.AppliedIndex >= index
	})
}

// testify comes between each sync and the news of it.
func (h *host) testify() { h.syncMarker.Synced(h.disk.writes) }

// startSpare starts a replica under an id that this very process has drawn.
func (s *Server) startSpare() {
	s.beginRun()
	s.syncMarker.Run = membership.FirstRun
	s.boot(s.disk.load())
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
	disk       *Disk
	syncMarker syncMarker
	process    *lifecycle.Trust // If it was running when the server moved.
}

func (s *Server) Image() Image { return Image{disk: s.Disk(), syncMarker: s.syncMarker} }

// ResumeImage takes the machine back to an image. The process goes on as sure of its disk as it was then.
func (s *Server) ResumeImage(image Image) {
	s.PowerOff()
	s.RestoreBlocks(image.disk)
	s.syncMarker = image.syncMarker
	s.Start()
}

// Freeze takes the server's machine out of the world, which stays on, and returns it.
func (s *Server) Freeze() Image {
	var running *lifecycle.Trust
	if h := s.host; h != nil {
		running = new(h.replica.Trust())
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
	s.syncMarker = syncMarker{}
	if s.disk.volume != 0 {
		s.NameVolume()
	}
	s.Start()
	return first
}

// NameVolume gives the server's volume a new id from its next start. Each snapshot that it moves to then has another.
func (s *Server) NameVolume() { s.disk.volume++ }

// MoveBack stops the server, and leaves it on the machine that it had moved from, whose sync marker still vouches for the disk there.
func (s *Server) MoveBack(first Image) {
	s.RestoreBlocks(first.disk)
	s.syncMarker = first.syncMarker
}

// MoveOn undoes a MoveBack or a Return, in which the first machine has met no server that will remember it. It leaves the server stopped.
func (s *Server) MoveOn(second Image) {
	s.Kill()
	s.logf("is back on the machine that it had moved to")
	s.mount(second.disk.clone())
	s.syncMarker = second.syncMarker
}

// Return is MoveBack, for a first machine that was only frozen. Its process goes on in the same run, as sure of its disk as it was.
func (s *Server) Return(first Image) {
	s.MoveBack(first)
	if first.process == nil {
		s.Start()
		return
	}
	s.logf("thaws on its first machine")
	s.off = false
	disk := s.disk.load()
	disk.Trust = *first.process
	s.boot(disk)
}

// LoseSaves is for a server that has been killed before its identity was saved again after a backup.
func (s *Server) LoseSaves(backup *Disk) { s.disk.Identity = backup.Identity }
