package sim

import (
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/verify/sim/world"
)

const truthful = "true answers to operators"

type operator struct {
	// Sets of voters that have been asked for from the present configuration, and may yet be begun.
	wishes     [][]*pb.Server
	wishedFrom uint64
	asking     bool
	lastEnded  uint64 // The newest change whose old servers have been dealt with.
}

func (r *run) startOperator() {
	r.repeat(pick(r, 200*ms, 200*ms, 1000*ms), func() {
		if !r.over && !r.asking && r.Leader() != nil && r.Change() == nil {
			r.asking = true
			r.reshape(func() { r.asking = false })
		}
	})
}

// ask puts a call to whoever seems to lead, and passes on the answer, if one comes.
func (r *run) ask(call *pb.Call, then func(*pb.Answer)) {
	s := r.Leader()
	if s == nil || r.Chance(0.1) {
		s = pick(r, r.Servers...)
	}
	s.Call(call, func(a *pb.Answer) {
		if refusal := a.GetRefusal(); refusal != nil {
			r.Logf("", "%s refuses the operator: %v", s, refusal)
		}
		then(a)
	})
}

// reshape asks for a new set of voters: any number of the present ones, and newcomers for the rest.
func (r *run) reshape(then func()) {
	from, _ := world.Voters(r.Config())
	size := r.size()
	to := shuffled(r, from)[:min(size, pick(r, 0, len(from)-1, len(from), r.Rand.IntN(len(from))))]
	if r.keeping > 0 && r.Chance(r.keeping) {
		to = shuffled(r, from)[:min(size, len(from))]
	}
	for len(to) < size {
		s := r.spare(to)
		to = append(to, &pb.Server{Name: s.Name, Id: s.ID()})
	}
	// Voters that have lost their data count as live for a moment. Asking for a majority of those is a
	// way to lose a majority, which no promise covers.
	if !r.keepsMajority(to, nil) {
		then()
		return
	}
	if r.wishedFrom != r.Config().Number {
		r.wishes, r.wishedFrom = nil, r.Config().Number
	}
	r.wishes = append(r.wishes, to)
	r.Logf("", "the operator asks for %v", world.Names(to))
	request := &pb.ReshapeRequest{Voters: world.Names(to), IfConfig: r.wishedFrom}
	r.ask(&pb.Call{Request: &pb.Call_Reshape{Reshape: request}}, func(a *pb.Answer) {
		if c := a.GetReshape().GetChange(); c.GetId() != 0 && !sameNames(r.change(c.Id).GetTo(), to) {
			r.Violate(truthful, "the operator was told that change %d is to %v, and the log has %v", c.Id, request.Voters, r.change(c.Id))
		}
		then()
	})
}

func sameNames(a, b []*pb.Server) bool {
	return slices.Equal(slices.Sorted(slices.Values(world.Names(a))), slices.Sorted(slices.Values(world.Names(b))))
}

func (r *run) change(id uint64) *pb.Change {
	for _, c := range r.Changes() {
		if c.Id == id {
			return c
		}
	}
	return nil
}

// spare returns a server to be a newcomer: a spare, a removed server that is wiped to that end, or a new one.
func (r *run) spare(taken []*pb.Server) *world.Server {
	for _, s := range shuffled(r, r.Servers) {
		switch {
		case slices.Contains(world.Names(slices.Concat(taken, r.involved())), s.Name):
		case s.Up() && s.Status().Description.Stage == pb.Description_SPARE:
			return s
		case r.Chance(0.5) && r.mayForget(s):
			s.Wipe()
			s.Free()
			s.Start()
			return s
		}
	}
	return r.newServer()
}

// involved returns the servers that the configuration and the change in flight name, some more than once.
func (r *run) involved() []*pb.Server { return slices.Concat(r.Config().Servers, r.Change().GetFrom()) }

func (r *run) cancel() {
	id := r.Change().GetId()
	r.Logf("", "the operator cancels change %d", id)
	r.ask(&pb.Call{Request: &pb.Call_Cancel{Cancel: &pb.CancelRequest{Change: id}}}, func(a *pb.Answer) {
		if c := a.GetCancel().GetChange(); c != nil && r.change(c.Id).GetPhase() != pb.Change_CANCELLED {
			r.Violate(truthful, "the operator was told that change %d is cancelled, and the log has %v", c.Id, r.change(c.Id))
		}
	})
}

func (r *run) transfer(to *world.Server) {
	r.Logf("", "the operator asks for %s to lead", to)
	r.ask(&pb.Call{Request: &pb.Call_Transfer{Transfer: &pb.TransferRequest{Name: to.Name}}}, func(a *pb.Answer) {
		if told := a.GetTransfer(); told != nil && r.LastTermOf(told.Leader) == 0 {
			r.Violate(truthful, "the operator was told that %q leads, which it never has", told.Leader)
		}
	})
}

// switchOffOld acts the instant that a change is done in the log, which is before any operator could
// hear of it. Removed servers that it leaves alone go on running beside the cluster.
func (r *run) switchOffOld() {
	for _, c := range r.Changes() {
		if c.Id <= r.lastEnded || c.InFlight() {
			continue
		}
		r.lastEnded = c.Id
		if c.Phase != pb.Change_DONE || !r.Chance(r.switchingOff) {
			continue
		}
		for _, old := range c.From {
			// A machine that has been rolled back to its former id is still wanted under its new one.
			if s := r.Server(old.Name); s.ID() == old.Id && !slices.Contains(world.Names(r.Config().Servers), old.Name) {
				s.PowerOff()
			}
		}
	}
}

// sets returns every set of voters that decides now, or is known to be about to.
func (r *run) sets() [][]*pb.Server {
	if c := r.Change(); c != nil {
		return [][]*pb.Server{c.From, c.To}
	}
	return [][]*pb.Server{r.Config().Servers}
}

// mayForget reports whether the server can lose its data and leave a majority of every set with theirs.
func (r *run) mayForget(s *world.Server) bool {
	sets := r.sets()
	if r.wishedFrom == r.Config().Number {
		sets = append(sets, r.wishes...)
	}
	return !slices.ContainsFunc(sets, func(set []*pb.Server) bool { return !r.keepsMajority(set, s) })
}

func (r *run) keepsMajority(set []*pb.Server, without *world.Server) bool {
	return 2*len(slices.DeleteFunc(r.intact(set), func(s *world.Server) bool { return s == without })) > len(set)
}

// intact returns those of a set that have forgotten nothing.
func (r *run) intact(set []*pb.Server) (servers []*world.Server) {
	for _, listed := range set {
		if s := r.Server(listed.Name); s.Intact(listed.Id) {
			servers = append(servers, s)
		}
	}
	return servers
}
