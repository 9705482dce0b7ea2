package cluster

import (
	"context"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/process"
)

// noteTreatment records each second what a process of the server has got from its machine, until ctx ends.
func (s *Server) noteTreatment(ctx context.Context, p *process.Process, cores []int) {
	rig := s.cluster.rig
	for before := s.totals(p, cores); rig.Sleep(ctx, before.At+time.Second); {
		now := s.totals(p, cores)
		// A thread that has ended takes its time out of the total.
		t := history.Treatment{At: now.At, For: now.At - before.At, Server: s.Name, Stolen: now.Stolen - before.Stolen, Queued: max(0, now.Queued-before.Queued)}
		if a, b := before.Packets, now.Packets; a != nil && b != nil {
			t.Packets = &history.Packets{In: b.In - a.In, Out: b.Out - a.Out, Dropped: b.Dropped - a.Dropped}
		}
		rig.Note(t)
		before = now
	}
}

func (s *Server) totals(p *process.Process, cores []int) history.Treatment {
	t := history.Treatment{At: s.cluster.rig.Now(), Stolen: process.Stolen(cores), Queued: p.Queued()}
	if count := s.cluster.cfg.Packets; count != nil {
		if packets, err := count(s.Address); err == nil {
			t.Packets = &packets
		}
	}
	return t
}
