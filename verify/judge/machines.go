package judge

import "tenure/verify/history"

// Machine is how one server's machine treated it in the timed period.
type Machine struct {
	// Packets is nil if they were not counted.
	Packets *history.Packets
	// PeakPacketsPerS is the most that came or went in one second, whichever way was busier.
	PeakPacketsPerS float64
	// StolenCores and QueuedCores are averages of [history.Treatment]'s Stolen and Queued.
	StolenCores, QueuedCores float64
}

func (r *run) machine(server string) (m Machine) {
	for _, t := range r.Treatments {
		if t.Server != server || !r.period.has(t.At) {
			continue
		}
		m.StolenCores += t.Stolen.Seconds() / r.period.length().Seconds()
		m.QueuedCores += t.Queued.Seconds() / r.period.length().Seconds()
		if t.Packets == nil {
			continue
		}
		if m.Packets == nil {
			m.Packets = new(history.Packets)
		}
		m.Packets.In += t.Packets.In
		m.Packets.Out += t.Packets.Out
		m.Packets.Dropped += t.Packets.Dropped
		m.PeakPacketsPerS = max(m.PeakPacketsPerS, float64(max(t.Packets.In, t.Packets.Out))/t.For.Seconds())
	}
	return m
}
