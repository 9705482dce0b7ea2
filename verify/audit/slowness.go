package main

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
	"time"

	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
)

const (
	chokedLeader = "drop the large packets that the leader sends servers"
	farBehind    = "kill -9 the leader while a voter that is needed is far behind"
)

// chokeLeader leaves the leader able to say that it lives, and unable to pass on its log. That excuses nothing.
func (s *script) chokeLeader() {
	leader, followers := s.roles()
	s.during(fault{name: chokedLeader}, faultTime, func() { dropIf("meta length > 1000", ips(leader), ips(followers...)) }, heal)
}

func (s *script) losePackets() {
	leader, followers := s.roles()
	percent := 10 + 10*s.rand.IntN(6)
	s.during(fault{name: fmt.Sprintf("lose %d%% of the packets between the leader and servers", percent)}, 2*faultTime, func() {
		some := fmt.Sprint("numgen random mod 100 < ", percent)
		dropIf(some, ips(leader), ips(followers...))
		dropIf(some, ips(followers...), ips(leader))
	}, heal)
}

// throttle runs servers for a part of each 100 ms, as a CPU quota does. That may cost time, but no lease.
func (s *script) throttle(whom string, victims ...*server) {
	const period = 100 * time.Millisecond
	share := time.Duration(30+10*s.rand.IntN(3)) * time.Millisecond
	f := fault{name: fmt.Sprintf("run %s for %v in each %v", whom, share, period), outage: true, absent: names(victims...), renewing: true}
	s.during(f, 0, func() {
		var throttled sync.WaitGroup
		for _, victim := range victims {
			offset := time.Duration(s.rand.Int64N(int64(period)))
			throttled.Go(func() {
				time.Sleep(offset)
				for range 2 * faultTime / period {
					victim.signal(syscall.SIGSTOP)
					time.Sleep(period - share)
					victim.signal(syscall.SIGCONT)
					time.Sleep(share)
				}
			})
		}
		throttled.Wait()
	}, func() {})
}

func (s *script) throttleLeader() {
	leader, _ := s.roles()
	s.throttle("the leader", leader)
}

func (s *script) throttleAll() { s.throttle("every server", s.voters...) }

// outrunVoter leaves one of three voters with seconds of log to fetch over a narrow link, and kills the leader. Its
// successor can commit nothing meanwhile, and must renew all the same.
func (s *script) outrunVoter() {
	s.settle()
	leader, followers := s.roles()
	laggard := followers[0]
	s.during(fault{name: "write 12 MB while a follower is down", absent: names(laggard)}, 0,
		func() { s.kill(laggard); s.scribe.ballast(12 << 20) },
		func() { narrow(laggard.Host, "24mbit"); s.restart(laggard) })
	time.Sleep(500 * time.Millisecond)
	s.during(fault{name: farBehind, outage: true, absent: names(leader), renewing: true}, faultTime,
		func() { s.kill(leader) }, func() { widen(); s.restart(leader); s.settle() })
}

// ballast lengthens the log, and is left out of the record.
func (s scribe) ballast(bytes int) {
	c := claim{shard: "ballast", node: s.name, incarnation: s.lease.incarnation}
	c.token = tokenOf(s.persist(&pb.AcquireRequest{Shard: c.shard, Node: c.node, Incarnation: c.incarnation, Ttl: durationpb.New(time.Minute)}))
	put := c.put("k", 0, nil)
	put.Value = make([]byte, 64<<10)
	for deadline := now() + persisting; bytes > 0 && now() < deadline; {
		if s.try(s.lastLeader.Load(), put).reply != nil {
			bytes -= len(put.Value)
		}
	}
}

// slownessCostsNoLease: no healthy holder lapses while the servers are only slow, or their leader has yet to commit.
// The audit's own stalls excuse a lapse, as they do in holdersResume.
func slownessCostsNoLease(e *evidence, t *tally) {
	holds := groupBy(e.holds, func(h hold) string { return h.node })
	stalls := where(e.faults, func(f fault) bool { return f.ownTime })
	for _, f := range where(e.faults, func(f fault) bool { return f.renewing }) {
		for number := range steadyNodes {
			own := holds[steadyName(number)]
			for i := 1; i < len(own); i++ {
				if end := own[i-1].end; f.start < end && end < f.end+shortTTL {
					t.expect(own[i].start <= end || uncovered(span{end - shortTTL, end}, stalls) < shortTTL, f.name, own[i].node, "lapsed", span{end, own[i].start})
				}
			}
		}
	}
	f := e.faultNamed(farBehind)
	var interim []instant
	for c, reply := range replies[*pb.HeartbeatResponse](e.calls) {
		if reply.Interim && c.within(f.span) {
			interim = append(interim, c.end)
		}
	}
	if interim != nil {
		t.remark = fmt.Sprint("renewed for ", (slices.Max(interim) - slices.Min(interim)).Round(time.Millisecond), " before a first commit")
	}
}

// stuckLeaderReplaced: while a leader is choked, the time limit never passes without some leader acknowledging a write.
func stuckLeaderReplaced(e *evidence, t *tally) {
	for _, f := range where(e.faults, func(f fault) bool { return f.name == chokedLeader }) {
		written := []instant{f.start, f.end}
		for c := range replies[*pb.WriteResponse](e.writes) {
			if c.within(f.span) {
				written = append(written, c.end)
			}
		}
		slices.Sort(written)
		var longest time.Duration
		for i := 1; i < len(written); i++ {
			longest = max(longest, e.charged(span{written[i-1], written[i]}))
		}
		t.expect(longest <= timeLimit, "nothing was written for", longest, f.span)
		t.remark += fmt.Sprint(longest.Round(time.Millisecond), " ")
	}
}

func forgeSlowLapse(e *evidence) {
	at := e.afterwards()
	e.faults = append(e.faults, fault{span: span{at, at + faultTime}, renewing: true})
	h := *first(e.holds, func(h hold) bool { return h.node == steadyName(0) })
	e.holds = append(e.holds, hold{span{at, at + 1}, h.node, h.shard, h.token}, hold{span{at + 2, at + 3}, h.node, h.shard, h.token})
}

func forgeStuckLeader(e *evidence) {
	at := e.afterwards()
	e.faults = append(e.faults, fault{span: span{at, at + faultTime}, name: chokedLeader})
}
