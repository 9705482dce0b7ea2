package judge

import (
	"time"

	"tenure/verify/history"
)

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

// nearlyAll is the share of its cores above which the tool's work begins to queue.
const nearlyAll = 0.9

func (r *run) fullSeconds(seconds []Second) (full int) {
	allowances, cores := sortedBy(r.Allowances, func(a history.Allowance) history.Time { return a.At }), 0
	for i, s := range seconds {
		for ; len(allowances) > 0 && allowances[0].At < r.period.from+time.Duration(i+1)*time.Second; allowances = allowances[1:] {
			cores = allowances[0].Cores
		}
		if cores > 0 && s.ToolCores > nearlyAll*float64(cores) {
			full++
		}
	}
	return full
}
