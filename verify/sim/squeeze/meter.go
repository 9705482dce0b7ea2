package squeeze

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"text/tabwriter"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/verify/sim/world"
)

// What waits is counted this often.
const sampleEvery = 50 * time.Millisecond

// A Second is what happened in one. Its counts are of the simulated nodes, and are not scaled up.
type Second struct {
	At world.Time // When it began.

	Messages, Calls, Dials int // That nodes sent.
	Renewed                int // Heartbeats and renewals that succeeded.
	Served, Refused        int // Reads and writes. A refusal has a hint.
	Failed                 int // Those that ended in any other way.
	Lapsed                 int // Leases on which their nodes had to stop acting.
	Unled                  int // Shards, at the end.
	Overdrawn              int // Writes that were begun with a full window.

	// The longest that anything had waited, whether or not it ended in this second.
	RenewalWait, SheddableWait, PatientWait time.Duration

	Backlog world.Backlog // Of all servers together, when it was longest.
	Cores   float64       // That the busiest server used.
	Leader  string        // At the end.
	Term    uint64
}

type meter struct {
	seconds []Second
	current Second
	// Unfinished, and oldest first.
	offered, renewals []offered
	writers           map[*world.Node]*writer
}

type offered struct {
	*holder.Op
	at world.Time
}

// A writer is one node's writes. A write has begun once it has a request id.
type writer struct {
	unfinished []*holder.Op
	begun      uint64 // The highest id, as of the last flush.
}

// overdrawn counts the writes that a flush both begins and sends, though the window of their session is full. One that is sent later
// may have begun under a wider window.
func (w *writer) overdrawn(n *world.Node, fx *holder.Effects) (writes int) {
	for _, op := range fx.Started {
		if op.Call.GetPut() != nil {
			w.unfinished = append(w.unfinished, op)
		}
	}
	w.unfinished = slices.DeleteFunc(w.unfinished, (*holder.Op).Done)
	for _, send := range fx.Sends {
		for _, call := range send.Calls.Calls {
			if id, window := call.GetPut().GetRequestId(), n.Window(send.Session); id > w.begun && window > 0 && w.openBefore(id) >= window {
				writes++
			}
		}
	}
	for _, op := range w.unfinished {
		w.begun = max(w.begun, op.Call.GetPut().RequestId)
	}
	return writes
}

func (w *writer) openBefore(id uint64) (weight int) {
	for _, op := range w.unfinished {
		if other := op.Call.GetPut().RequestId; 0 < other && other < id {
			weight += op.Call.Kind().Weight
		}
	}
	return weight
}

func (r *run) startMeter() {
	r.writers = map[*world.Node]*writer{}
	r.OnFlush = func(n *world.Node, fx *holder.Effects) {
		s := &r.current
		if r.writers[n] == nil {
			r.writers[n] = &writer{}
		}
		s.Overdrawn += r.writers[n].overdrawn(n, fx)
		s.Dials += len(fx.Dials)
		s.Messages += len(fx.Sends)
		for _, send := range fx.Sends {
			s.Calls += len(send.Calls.Calls)
		}
		for _, op := range fx.Started {
			if op.Call.Kind().Class == pb.Renewals {
				r.renewals = append(r.renewals, offered{op, r.Now() - n.Clock().Sub(op.Due)})
			}
		}
		for _, op := range fx.Finished {
			s.finished(op)
		}
		for _, event := range fx.Leases {
			if event.Change == holder.Lapsed {
				s.Lapsed++
			}
		}
	}
}

func (s *Second) finished(op *holder.Op) {
	class := op.Call.Kind().Class
	refusal, _ := errors.AsType[*pb.Refusal](op.Err)
	switch {
	case class == pb.Renewals && op.Err == nil:
		s.Renewed++
	case class != pb.Metadata:
	case op.Err == nil, refusal != nil && !refusal.Reason.Transient(): // Such as that the key has no value yet.
		s.Served++
	case refusal.GetRetryAfter() != nil:
		s.Refused++
	default:
		s.Failed++
	}
}

// measure lets whole seconds pass.
func (r *run) measure(lasts time.Duration) {
	for end := r.Now() + lasts; r.Now() < end && r.Err() == nil; {
		var worked []time.Duration
		for _, s := range r.Servers {
			worked = append(worked, s.Worked())
		}
		r.current = Second{At: r.Now()}
		for range time.Second / sampleEvery {
			r.Run(sampleEvery)
			r.sample()
		}
		for i, s := range r.Servers {
			r.current.Cores = max(r.current.Cores, (s.Worked() - worked[i]).Seconds())
		}
		if leader := r.Leader(); leader != nil {
			r.current.Leader, r.current.Term = leader.Name, r.LastTermOf(leader.Name)
		}
		r.current.Unled = r.unled()
		r.seconds = append(r.seconds, r.current)
	}
}

func (r *run) sample() {
	s := &r.current
	var all world.Backlog
	for _, server := range r.Servers {
		all.Add(server.Backlog())
	}
	if all.Total() > s.Backlog.Total() {
		s.Backlog = all
	}
	done := func(o offered) bool { return o.Done() }
	r.renewals, r.offered = slices.DeleteFunc(r.renewals, done), slices.DeleteFunc(r.offered, done)
	for _, o := range r.renewals {
		s.RenewalWait = max(s.RenewalWait, r.Now()-o.at)
	}
	for _, o := range r.offered {
		if o.Shed {
			s.SheddableWait = max(s.SheddableWait, r.Now()-o.at)
		} else {
			s.PatientWait = max(s.PatientWait, r.Now()-o.at)
		}
	}
}

// Print writes a line for each second, with the counts scaled up to a whole fleet's.
func (r *Result) Print(out io.Writer) {
	fmt.Fprintf(out, "seed %d: %v.\nEach of %d nodes stands for %d. Waits are the longest, in ms, and * marks the squeeze.\n\n", r.Seed, r.Plan, r.Nodes, r.scale())
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	fmt.Fprintln(table, "\t\t\t\tsent\t\t\tleases\t\t\t\tmetadata\t\t\t\t\twaiting\t\t\t\t\t")
	fmt.Fprintln(table, "s\tleader\tterm\tcores\tmessages\tcalls\tdials\trenewed\twait\tlapsed\tunled\tserved\trefused\tfailed\twait\tpatient\tunread\topen\trelayed\tunsent\thandshakes\t")
	for i, s := range r.Seconds {
		mark := ""
		if r.calmSeconds() <= i && i < r.squeezeEnd() {
			mark = "*"
		}
		fmt.Fprintf(table, "%s%.1f\t%s\t%d\t%.2f\t", mark, s.At.Seconds(), s.Leader, s.Term, s.Cores)
		counts := func(counts ...int) {
			for _, count := range counts {
				fmt.Fprint(table, count*r.scale(), "\t")
			}
		}
		counts(s.Messages, s.Calls, s.Dials, s.Renewed)
		fmt.Fprint(table, s.RenewalWait.Milliseconds(), "\t")
		counts(s.Lapsed, s.Unled, s.Served, s.Refused, s.Failed)
		fmt.Fprint(table, s.SheddableWait.Milliseconds(), "\t", s.PatientWait.Milliseconds(), "\t")
		counts(s.Backlog.Unread, s.Backlog.Open, s.Backlog.Relayed, s.Backlog.Unsent, s.Backlog.Handshakes)
		fmt.Fprintln(table)
	}
	table.Flush()
}
