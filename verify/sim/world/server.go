package world

import (
	"cmp"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/core/state"
	"tenure/internal/core/timing"
	"tenure/internal/core/wire"
)

// A Server is a machine with a disk, on which a replica may be running. Its name is also its address.
type Server struct {
	Machine
	// Build is what it runs from its next start.
	Build *pb.Build
	// Timeless stops the replica's ticks, so that it answers but starts nothing: no election, no heartbeat.
	Timeless bool
	// Room is how many bytes its disk says that it has for puts, or nil. Nothing that is written changes it.
	Room *int64
	// Checkup is what its host finds wrong with its certificate and flags. Callers reach it all the same.
	Checkup *wire.Checkup
	// SlowQueries is added to each read of its store that a caller has asked for.
	SlowQueries Range
	// SlowFetches is added to each read of its log.
	SlowFetches Range
	lateness    time.Duration // The longest of Saturate.

	cpu        cpu
	disk       *Disk
	syncMarker syncMarker
	ids, draws uint64 // How many ids it has had, and how many numbers for its sync marker.
	host       *host  // Nil while it is down.
	sessions   []*session
	off        bool // The machine is down too, so nothing refuses a connection.

	slowness Range         // Added to each sync.
	slowest  time.Duration // The most that has ever been.
	stalled  Part
	blocked  []func() // Disk work that waits for the stall to end.
}

// A Part is a part of a disk that can stall by itself.
type Part uint8

const (
	Log   Part = 1 << iota // With the identity.
	State                  // With downloads.
)

// Server returns the server with that name. The first time, it starts one on an empty disk. Ids rise
// in the order in which servers are first named.
func (w *World) Server(name string) *Server {
	if s := w.serverAt(name); s != nil {
		return s
	}
	s := &Server{Machine: w.newMachine(name), cpu: cpu{w: w}, Build: cmp.Or(w.Replica.Build, wire.Build())}
	w.Servers = append(w.Servers, s)
	s.format()
	s.Start()
	return s
}

func (w *World) serverAt(address string) *Server {
	for _, s := range w.Servers {
		if s.Name == address {
			return s
		}
	}
	return nil
}

// Found makes a cluster of spares, as `tenure cluster init` does.
func (w *World) Found(names ...string) { w.foundAt(w.Server(names[0]).Build.Newest, names...) }

func (w *World) foundAt(version uint32, names ...string) {
	first := &pb.Configuration{ClusterId: "simulated", Number: 1, Version: version}
	for _, name := range names {
		founder := w.Server(name).Status().Description.Server
		founder.Role = pb.Voter
		first.Servers = append(first.Servers, founder)
	}
	w.Ledger.found(first)
	for _, name := range names {
		h, founded := w.Server(name).host, &store{}
		if refusal := h.replica.Reserve(first); refusal != nil {
			panic(refusal)
		}
		h.flush()
		if err := state.Found(founded, first); err != nil {
			panic(err)
		}
		founded.applied = must(state.Head(founded)).Applied
		h.install(founded, false)
	}
}

// Leader returns the running server that is in office in the highest term, or nil.
func (w *World) Leader() (leader *Server) {
	var term uint64
	for _, s := range w.Servers {
		if s.Up() && s.host.replica.InOffice() > term && !w.fork.lost[s.ID()] {
			leader, term = s, s.host.replica.InOffice()
		}
	}
	return leader
}

func (s *Server) ID() uint64 { return s.disk.Identity.Id }
func (s *Server) Up() bool   { return s.host != nil }

// Term is the one on its disk.
func (s *Server) Term() uint64 { return s.disk.Hard.GetTerm() }

// Stopping reports whether the server has been asked to stop, and has not yet.
func (s *Server) Stopping() bool { return s.Up() && s.host.signalled }

// InOffice reports whether the server believes that it leads.
func (s *Server) InOffice() bool { return s.Up() && s.host.replica.InOffice() != 0 }

// Status is the replica's own account. The server must be up.
func (s *Server) Status() replica.Status { return s.host.replica.Status() }

// Do gives the replica an event of the caller's making. The server must be up.
func (s *Server) Do(event func(r *replica.Replica, now mono.Instant)) {
	h := s.host
	h.after(0, func() { event(h.replica, s.Clock()) })
}

// Disk returns a copy of what a power cut would leave.
func (s *Server) Disk() *Disk { return s.disk.clone() }

// Intact reports whether the server still has that id, and all that it has written under it.
func (s *Server) Intact(id uint64) bool {
	return s.ID() == id && !s.disk.copied && !s.disk.rolledBack
}

// Start starts the server, unless it is up.
func (s *Server) Start() {
	if s.Up() {
		return
	}
	if s.disk.copied {
		s.logf("finds that its directory is a copy")
		s.setAside()
	}
	s.logf("starts as %x, with a log to %d; witnessed: %t", s.ID(), s.disk.Last(), s.MarkerVouches())
	s.off = false
	if s.disk.start == 0 && !s.disk.rolledBack {
		s.startSpare()
		return
	}
	disk := s.disk.load()
	disk.MarkerVouches = s.beginRun()
	s.boot(disk)
}

// PowerOff stops the machine without a word to anyone. All that was not synced is lost.
func (s *Server) PowerOff() {
	s.logf("loses power")
	s.off = true
	s.syncMarker = syncMarker{}
	s.halt()
}

// Crash ends the process without a word to anyone. All that was not synced is lost, but the machine keeps its sync marker.
func (s *Server) Crash() {
	s.logf("crashes")
	s.off = true
	s.halt()
}

// Kill ends the process. Its connections close, and some of its unsynced appends may reach the disk.
func (s *Server) Kill() {
	if s.Up() {
		s.logf("is killed")
		s.host.land(s.w.Rand.IntN(len(s.host.appends) + 1))
		s.exit()
	}
}

// Terminate asks the server to stop, which it does once it has handed over and answered its calls.
func (s *Server) Terminate() {
	if h := s.host; h != nil {
		s.logf("is asked to stop")
		h.signalled = true
		h.after(0, func() {
			h.replica.Stop()
			h.stopAskedAt = s.w.now
			h.publish()
		})
	}
}

func (s *Server) exit() {
	s.halt()
	for _, other := range s.w.Servers {
		s.w.Disconnect(s, other)
	}
}

func (s *Server) halt() {
	if s.Up() {
		s.host.abandonCalls()
	}
	for _, session := range slices.Clone(s.sessions) {
		session.close()
	}
	s.host, s.held, s.inbox, s.blocked = nil, false, nil, nil
	s.paused, s.busyUntil = s.sliced, 0
}

// Wipe kills the server and empties its disk.
func (s *Server) Wipe() {
	s.Kill()
	s.logf("loses its disk")
	s.format()
}

// RestoreFiles kills the server and puts back a copy of its directory, which it will know for one.
func (s *Server) RestoreFiles(backup *Disk) { s.restore(backup, "files").copied = true }

// RestoreBlocks kills the server and rolls its disk back, which only other servers can tell.
func (s *Server) RestoreBlocks(backup *Disk) {
	disk := s.restore(backup, "blocks")
	disk.rolledBack, disk.lost = true, s.promised()
}

func (s *Server) restore(backup *Disk, how string) *Disk {
	s.Kill()
	s.logf("has its %s restored: term %d, log to %d", how, backup.Hard.GetTerm(), backup.Last())
	s.mount(backup.clone())
	return s.disk
}

// format gives the server an empty disk and a new id.
func (s *Server) format() {
	s.ids++
	s.mount(&Disk{Identity: &wire.Identity{Id: uint64(s.index+1)<<16 | s.ids}})
}

// setAside is format, for a server that keeps what it had.
func (s *Server) setAside() {
	old := s.disk
	s.format()
	s.disk.asides = old.asides
	if c := old.Identity.Configuration; old.state != nil {
		config := max(c.GetNumber(), state.SteppedFrom(old.Entries))
		committed := max(old.Hard.GetCommit(), old.state.applied.Index)
		s.disk.asides = append(slices.Clip(old.asides), &pb.Aside{
			ClusterId: c.GetClusterId(), ServerId: old.Identity.Id, Config: config, Copied: old.copied, CommittedTerm: old.term(committed), CommittedIndex: committed, Whole: true,
		})
	}
}

// Old reports whether the server has an earlier disk of that id, and has not yet made up for it or been repaired.
func (s *Server) Old(id uint64) bool {
	return s.ID() == id && (s.Forgetful() || s.disk.copied) || s.disk.Identity.Configuration == nil && s.HasSetAside(id)
}

// HasSetAside reports whether the server keeps the data of that id.
func (s *Server) HasSetAside(id uint64) bool {
	return slices.ContainsFunc(s.disk.asides, func(a *pb.Aside) bool { return a.ServerId == id })
}

// HasSetAsideACopy reports whether that data is a copy of the directory, which says nothing of what became of the original.
func (s *Server) HasSetAsideACopy(id uint64) bool {
	return slices.ContainsFunc(s.disk.asides, func(a *pb.Aside) bool { return a.ServerId == id && a.Copied })
}

func (s *Server) mount(d *Disk) {
	s.disk = d
	s.w.disks[s.ID()] = append(s.w.disks[s.ID()], d)
}

// Stall makes parts of the disk block, until Free.
func (s *Server) Stall(parts Part) {
	s.logf("has a stalled disk: log %t, state %t", parts&Log != 0, parts&State != 0)
	s.stalled |= parts
}

func (s *Server) Free() {
	if s.stalled != 0 {
		s.logf("has its disk back")
	}
	for _, work := range s.blocked {
		s.w.After(0, work)
	}
	s.stalled, s.blocked = 0, nil
}

// Busy keeps the server's loop in one turn for so long. The rest of its process runs.
func (s *Server) Busy(lasts time.Duration) {
	s.logf("is busy for %v", lasts)
	s.paused, s.busyUntil = true, max(s.busyUntil, s.w.now+lasts)
	s.w.After(lasts, s.wake)
	var pulse func()
	pulse = func() {
		if s.w.now >= s.busyUntil {
			return
		}
		if s.Up() && !s.held && !s.sliced {
			s.pulse()
		}
		s.w.After(timing.Pulse, pulse)
	}
	pulse()
}

// Saturate keeps the loop and the pulses waiting behind other work of the process. The host then reports that, and never forgets it.
func (s *Server) Saturate(lasts time.Duration) {
	s.Pause()
	s.w.After(lasts, func() {
		s.Resume()
		s.lateness = max(s.lateness, lasts)
		s.Do(func(r *replica.Replica, _ mono.Instant) { r.Late(s.lateness) })
	})
}

// SlowSyncs makes each of the server's syncs take that much longer, from now on.
func (s *Server) SlowSyncs(by Range) {
	s.logf("has its syncs slowed by %v", by)
	s.slowness = by
	s.slowest = max(s.slowest, by.Max)
}

func (s *Server) Slowed() bool { return s.slowness.Max > 0 }

func (s *Server) syncTime() Range { return s.w.Sync.plus(s.slowness) }
