package routing

import (
	"errors"
	"fmt"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/holder/calls"
	"tenure/internal/core/mono"
)

// A fleet's handshakes cost a server seconds, so a node dials in a hurry only when no session
// answers. Any other dial waits for a random time, and is dropped if the need has passed by then.
const (
	// In a hurry, the next address is tried this long after the last, which goes on trying.
	stagger = 100 * time.Millisecond
	// Once an address has accepted the connection, its handshake is given this long instead.
	handshakeStagger = time.Second
	// The whole fleet's handshakes take a server 2-3 s. Giving up sooner would only waste them.
	OpenTimeout = 8 * time.Second

	// An address where a stranger answers is left alone for longer than one that fails, because each try costs it a handshake.
	StrangerBackoff = 4 * time.Second

	// Outside sources are asked once the first few addresses have had their turn, and then again.
	discoverAfter = 3 * stagger
	discoverEvery = time.Second

	// A second session, or one to a new home, comes within this: 2,000 handshakes a second when 20,000 nodes lose one server of five.
	minJitter, maxJitter = 500 * time.Millisecond, 4500 * time.Millisecond
	// Servers that are slow to answer are as slow to shake hands, so this many round trips are added to the most.
	jitterRoundTrips = 20
	// The old servers may be switched off the moment that a reshape ends, which takes seconds.
	maxRefugeDelay = time.Second

	// Of the addresses that outside sources give, this many are kept, drawn afresh from each answer.
	MaxDiscovered = 64
	// Dials on hearsay may fill only half of the sessions.
	maxHearsayDials = calls.MaxStreams / 2
)

// ErrStranger is the trouble with a server that answers, but is no member of the node's cluster.
var ErrStranger = errors.New("not a server of this cluster")

// A Dial asks for a session to be opened. Report its progress with Reached, Delivered and Broke. A
// connection that is not accepted within about a second should be reported as broken.
type Dial struct {
	Session calls.SessionID
	Address string
}

// A place is an address at which there may be a server.
//
// A place is known if the newest configuration names it or, before there is one, if Config.Servers does. Any other place is hearsay, such
// as an address from discovery. There can be any amount of hearsay, and it must never keep a node from a known place. So hearsay is not
// dialed twice running while a known place is free, is not given a handshake to itself, and may not fill every session.
type place struct {
	address      string
	member       *pb.Server // Who the newest configuration says is there.
	known        bool
	server       uint64        // Who last answered there.
	learned      mono.Instant  // When it was first heard of.
	distance     time.Duration // A round trip, or zero if it has never been reached.
	failures     int           // Since a server there last served.
	retryAt      mono.Instant  // It is left alone until then.
	crowdedUntil mono.Instant  // Until then it is dialed only for want of any other session.
}

// A need is a reason to open a session.
type need int

const (
	needNothing need = iota
	needAny          // No session is sound.
	needRefuge       // Every session is to a server that is leaving.
	needLeader       // Reads and writes are stuck at every follower.
	needThird        // Bulk needs a session to itself.
	needBetter       // Only one is sound, or there is none to a home.
)

// listPlaces merges the addresses from all sources, and keeps what is known about each.
func (r *Router) listPlaces(now mono.Instant) {
	old := r.places
	r.places = nil
	add := func(address string, member *pb.Server) {
		same := func(p *place) bool { return p.address == address }
		if slices.ContainsFunc(r.places, same) {
			return
		}
		p := &place{address: address, learned: now}
		if i := slices.IndexFunc(old, same); i >= 0 {
			p = old[i]
		}
		if member != nil && member.Id != p.member.GetId() {
			p.failures = 0
			p.retryAt = 0
		}
		p.member = member
		p.known = member != nil || r.config == nil && slices.Contains(r.cfg.Servers, address)
		r.places = append(r.places, p)
	}
	for _, server := range r.config.GetServers() {
		add(server.Address, server)
	}
	for _, address := range slices.Concat(r.discovered, r.cfg.Servers) {
		add(address, nil)
	}
}

// Discovered answers Effects.Discover. The addresses are only places to look: what is found there
// is judged by its cluster id and configuration number. With none, the earlier ones are kept.
func (r *Router) Discovered(now mono.Instant, addresses []string) {
	r.discovering = false
	r.discoverAt = now.Add(r.between(discoverEvery/2, discoverEvery))
	if len(addresses) > MaxDiscovered {
		addresses = slices.Clone(addresses)
		r.rng.Shuffle(len(addresses), func(i, j int) { addresses[i], addresses[j] = addresses[j], addresses[i] })
		addresses = addresses[:MaxDiscovered]
	}
	if len(addresses) > 0 {
		r.discovered = addresses
		r.listPlaces(now)
	}
}

// viewed takes a server's view of the cluster, and reports whether its session is worth keeping.
func (r *Router) viewed(now mono.Instant, s *session, view *pb.View) bool {
	config := view.Configuration
	first := s.view == nil
	var stranger string
	switch {
	case config == nil:
		stranger = "it is a spare"
	case r.clusterID != "" && config.ClusterId != r.clusterID:
		stranger = fmt.Sprintf("it belongs to cluster %s, and this node to %s", config.ClusterId, r.clusterID)
	case r.config == nil || config.Number > r.config.Number:
		r.adopt(now, config)
	}
	// An established session may still owe answers. It is pruned once it has given them.
	if stranger == "" && first && r.config.Server(view.Server) == nil {
		stranger = fmt.Sprintf("it has configuration %d, and is not in configuration %d", config.Number, r.config.Number)
	}
	if stranger != "" {
		r.fail(now, s, fmt.Errorf("%w: %s", ErrStranger, stranger))
		return false
	}

	s.place.server = view.Server
	if first && r.count(func(o *session) bool { return o.view.GetServer() == view.Server }) > 0 {
		r.hangUp(s) // A second address of the same server.
		return false
	}
	if first {
		r.measure(s, now.Sub(s.dialed))
		s.probeAt = r.nextProbe(now)
	}
	for _, other := range r.open {
		if id := other.view.GetServer(); slices.Contains(view.Silent, id) && !slices.Contains(s.view.GetSilent(), id) {
			other.probeAt = now // Or an idle one could be dead for seconds, and found out only when it is needed.
			if other == r.noticesBy {
				r.heart.Beat(now)
			}
		}
	}
	if !first && view.Term > s.view.Term {
		s.reroute(now)
	}
	if view.Term > s.view.GetTerm() || view.Serving != s.view.GetServing() {
		s.refusing = false
		s.retryAt = 0
	}
	s.view = view
	s.member = r.config.Server(view.Server)
	s.refusing = s.refusing || s.lostQuorum()
	if view.Leader != 0 && view.Term >= r.term {
		if view.Term > r.term {
			r.beginTerm(now)
		}
		r.leader = view.Leader
		r.term = view.Term
	}
	if !view.Serving && r.need == needAny {
		r.dialAt = now
	}
	return true
}

func (r *Router) adopt(now mono.Instant, config *pb.Configuration) {
	r.clusterID = config.ClusterId
	r.config = config
	r.out.Save = config
	r.chooseHomes()
	r.listPlaces(now)
	for _, s := range r.open {
		s.member = config.Server(s.view.GetServer())
	}
}

func (r *Router) backOff(now mono.Instant, p *place, why error) {
	backoff := backpressure.Backoff(backpressure.MinRetry, backpressure.MaxRetry, p.failures+1)
	if errors.Is(why, ErrStranger) {
		backoff = StrangerBackoff
	}
	p.failures++
	p.retryAt = now.Add(r.between(backoff/2, backoff))
	if r.need == needAny {
		r.dialAt = now
	}
	r.out.Troubles = append(r.out.Troubles, fmt.Errorf("server %s: %w", p.address, why))
}

// Reached reports that the address of a Dial has accepted the connection.
func (r *Router) Reached(now mono.Instant, id calls.SessionID) {
	if s := r.session(id); s != nil {
		r.measure(s, now.Sub(s.dialed))
		s.aloneUntil = now.Add(r.between(handshakeStagger*2/3, handshakeStagger))
	}
}

// stays reports whether the session's server will outlast the change in flight.
func (s *session) stays() bool {
	return s.member != nil && !s.member.Leaving && (s.sound || s.member.Joining && !s.view.Serving)
}

// lacks reports whether there is no session to a server, and one might be had.
func (r *Router) lacks(server uint64) bool {
	return r.count(func(s *session) bool {
		return s.view.GetServer() == server || s.sound && slices.Contains(s.view.Silent, server)
	}) == 0
}

// stuckAt is when a follower will have kept a probe for so long, with no other session doing better, that the leader is worth dialing.
// It is not while any server sets a limit, which explains the wait.
func (r *Router) stuckAt(s *session) mono.Instant {
	since, owes := s.stream.OwesPing(calls.Data)
	if !owes || !s.sound || s.ways[calls.Data].beaten || !r.lacks(r.leader) || r.count(func(s *session) bool { return s.stream.Credit() != nil }) > 0 {
		return mono.Never
	}
	return r.overdueAt(max(since, r.termBegan), calls.Data)
}

func (r *Router) needs(now mono.Instant) need {
	switch sound := r.count((*session).isSound); {
	case sound == 0:
		return needAny
	case r.count((*session).stays) == 0:
		return needRefuge
	case r.count(func(s *session) bool { return now >= r.stuckAt(s) }) > 0:
		return needLeader
	case r.wantsThird(now):
		return needThird
	case sound == 1, slices.ContainsFunc(r.homes[:], func(home uint64) bool { return home != 0 && r.lacks(home) }):
		return needBetter
	}
	return needNothing
}

func (r *Router) tendDials(now mono.Instant) {
	if need := r.needs(now); need != r.need {
		if r.need == needAny && r.squeezed() {
			r.abandonDials()
		}
		r.need = need
		r.dialAt = now
		if need == needRefuge || need == needBetter {
			r.dialAt = now.Add(r.dialGap())
		} else if need == needAny && len(r.places) > 0 {
			r.discoverAt = max(r.discoverAt, now.Add(discoverAfter))
		}
	}
	if r.need == needAny && !r.discovering && r.alarm.Due(now, r.discoverAt) {
		r.discovering = true
		r.out.Discover = true
	}
	if r.need == needNothing || !r.alarm.Due(now, r.dialAt) {
		return
	}
	knownOnly := r.count((*session).onHearsay) >= maxHearsayDials
	handshakes := 0
	for _, s := range r.open {
		switch {
		case s.view != nil || r.alarm.Due(now, s.aloneUntil):
		case s.place.known:
			handshakes++
		default:
			knownOnly = true
		}
	}
	if handshakes >= r.handshakesAtOnce() {
		return
	}
	if p := r.pickPlace(now, knownOnly); p != nil && len(r.open) < calls.MaxStreams && (r.need != needLeader || r.calls.Afford()) {
		r.dial(now, p)
		r.dialAt = now.Add(r.dialGap())
		r.alarm.Set(r.dialAt)
	}
}

// abandonDials is for a node that has an answer again. A starved server would otherwise owe the fleet seconds of handshakes when its CPU returns.
func (r *Router) abandonDials() {
	for _, s := range slices.Backward(r.open) {
		if s.view == nil {
			r.hangUp(s)
		}
	}
}

// handshakesAtOnce is one, unless two servers have fallen silent together, or the only one that the node had. More may then be frozen, and their
// kernels accept connections as a busy server's does. So it is one more than what is left of a minority.
func (r *Router) handshakesAtOnce() int {
	if failed := r.count(func(s *session) bool { return s.usable() && !s.sound }); failed >= 2 || failed == 1 && r.need == needAny && !r.squeezed() {
		return max(2, len(r.config.Servers)/2-failed+1)
	}
	return 1
}

func (s *session) onHearsay() bool { return s.view == nil && !s.place.known }

func (r *Router) dialGap() time.Duration {
	switch r.need {
	case needAny:
		return r.between(stagger/2, stagger*3/2)
	case needRefuge, needThird:
		return r.between(stagger, maxRefugeDelay)
	}
	return r.between(minJitter, maxJitter+jitterRoundTrips*r.renewals.usual())
}

// pickPlace returns the most promising address that is free to be dialed.
func (r *Router) pickPlace(now mono.Instant, knownOnly bool) (best *place) {
	for _, p := range r.places {
		if knownOnly && !p.known || !r.suits(p) || r.count(func(s *session) bool { return s.at(p) }) > 0 || !r.alarm.Due(now, p.retryAt) {
			continue
		}
		if r.need >= needThird && !r.alarm.Due(now, p.crowdedUntil) {
			continue
		}
		if best == nil || r.prefers(p, best) {
			best = p
		}
	}
	return best
}

func (s *session) at(p *place) bool {
	return s.place.address == p.address || s.view != nil && (s.view.Server == p.server || s.view.Server == p.member.GetId())
}

func (r *Router) suits(p *place) bool {
	switch r.need {
	case needAny:
		return true
	case needRefuge:
		return p.member != nil && !p.member.Leaving
	case needLeader:
		return p.member.GetId() == r.leader
	case needThird:
		return p.member != nil && r.lacks(p.member.Id)
	}
	return p.member != nil && r.lacks(p.member.Id) && (r.isHome(p.member.Id) || r.count((*session).isSound) == 1)
}

func (r *Router) prefers(p, q *place) bool {
	switch {
	case r.lastHearsay && p.known != q.known:
		return p.known
	case p.failures != q.failures:
		return p.failures < q.failures
	case r.beyondCut(p) != r.beyondCut(q):
		return r.beyondCut(p)
	case r.need == needAny && p.learned != q.learned && (p.member == nil || q.member == nil):
		return p.learned > q.learned // A source has news.
	case r.standing(p.member) != r.standing(q.member):
		return r.standing(p.member) > r.standing(q.member)
	}
	lot := r.cfg.Lot
	if !p.known {
		lot += uint64(r.lastSession) // Or in a long list of them, some would never have a turn.
	}
	return affinity(lot, p.address) > affinity(lot, q.address)
}

// beyondCut reports whether a server that has lost quorum cannot hear the one at p. If there is a majority, it is there.
func (r *Router) beyondCut(p *place) bool {
	return r.count(func(s *session) bool { return s.lostQuorum() && slices.Contains(s.view.Silent, p.member.GetId()) }) > 0
}

// standing ranks servers by how much a session to them is worth.
func (r *Router) standing(server *pb.Server) int {
	switch {
	case server == nil:
		return 0
	case server.Role != pb.Voter:
		return 1
	case server.Leaving:
		return 2
	case r.isHome(server.Id):
		return 4
	}
	return 3
}

func (r *Router) dial(now mono.Instant, p *place) {
	r.lastSession++
	r.lastHearsay = !p.known
	r.open = append(r.open, &session{id: r.lastSession, stream: r.calls.OpenStream(r.lastSession), place: p, dialed: now})
	r.out.Dials = append(r.out.Dials, Dial{r.lastSession, p.address})
}
