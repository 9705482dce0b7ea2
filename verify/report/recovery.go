package report

import (
	"fmt"
	"io"

	"tenure/verify/judge"
)

// printRecovery tells where the time of an event's failovers went.
func printRecovery(w io.Writer, e judge.Event) {
	r := e.Recovery
	if r == nil {
		return
	}
	fmt.Fprintf(w, "After %s, %d shards failed over; the election took %.2f s.\n", eventText(e), r.Shards, seconds(e.Failover.Election))
	fmt.Fprintln(w, "  s        done: first  half   90%   all  took: half   90%   all  the last")
	for phase := range judge.Phases {
		done, took := r.Done[phase], r.Took[phase]
		fmt.Fprintf(w, "  %-8s %11.2f %5.2f %5.2f %5.2f %11.2f %5.2f %5.2f %9.2f\n", phase,
			seconds(done.First), seconds(done.Half), seconds(done.Most), seconds(done.All), seconds(took.Half), seconds(took.Most), seconds(took.All), seconds(r.Last[phase]))
	}
	for _, s := range r.Servers {
		fmt.Fprintf(w, "  %s: %.2f cores and %.2f in the kernel; loop %.0f%% busy, log %.0f%%\n", s.Server, s.User, s.Kernel, 100*s.Loop, 100*s.Sync)
	}
}

func recoveryDocument(r *judge.Recovery) object {
	quantiles := func(q judge.Quantiles) object {
		return object{"min_s": finite(seconds(q.First)), "p50_s": finite(seconds(q.Half)), "p90_s": finite(seconds(q.Most)), "max_s": finite(seconds(q.All))}
	}
	doc, servers := object{"shards": r.Shards}, object{}
	for phase := range judge.Phases {
		doc[phase.String()] = object{"done": quantiles(r.Done[phase]), "took": quantiles(r.Took[phase]), "last_shard_s": finite(seconds(r.Last[phase]))}
	}
	for _, s := range r.Servers {
		servers[s.Server] = object{"user_cores": finite(s.User), "kernel_cores": finite(s.Kernel), "loop_busy": finite(s.Loop), "log_busy": finite(s.Sync)}
	}
	doc["servers"] = servers
	return doc
}
