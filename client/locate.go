package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/grpc"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/timing"
	"tenure/internal/process/delay"
)

// locate returns where a call should go, and the id of the cluster that it is meant for.
func (c *Conn) locate(ctx context.Context) (address, id string, err error) {
	if err := c.awaitID(ctx, false); err != nil {
		return "", "", err
	}
	c.mu.Lock()
	address = c.leader
	c.mu.Unlock()
	if address == "" {
		address, err = c.search(ctx, c.addresses())
		if err != nil {
			return "", "", err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.used = true
	return address, c.id, nil
}

// refreshEvery is less than the seconds for which any reshape shows its newcomers as learners.
const refreshEvery = time.Second

// hurryEvery paces the searches for overdue calls, however many those are. The leader may merely be busy.
const hurryEvery = 100 * time.Millisecond

// follow keeps the Conn's knowledge of the configuration and the leader current. Answers do not carry the configuration. So a Conn could
// otherwise talk to one leader, or be idle, while every other server that it knows is replaced.
func (c *Conn) follow(ctx context.Context) {
	for ticks := time.Tick(refreshEvery); ; {
		var hurried bool
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		case <-c.overdue:
			hurried = true
		}
		c.mu.Lock()
		leader, used := c.leader, c.used
		c.mu.Unlock()
		switch {
		case !used:
		case leader == "" || hurried:
			_, _ = c.search(ctx, c.addresses()) // The next call will meet the same trouble, and tell of it.
			delay.Sleep(ctx, hurryEvery)
		default:
			_, _ = c.search(ctx, []string{leader})
		}
	}
}

// A sighting is what one address, or the outside source, had to say.
type sighting struct {
	address string   // Empty for the source.
	member  bool     // A member of the cluster is there.
	leads   bool     // It believes that it leads, in the highest term heard of.
	astray  bool     // What answered is no member, or not the one that should be there.
	hearsay []string // What the source named.
	outside bool     // It is the source's, or of an address that only the source has named.
	spoilt  bool     // The connection's certificate was refused.
	err     error
}

// An error names this many of the addresses that failed. A source can list thousands.
const maxErrorsShown = 10

// A search asks addresses side by side. The addresses that the source names are hearsay: there can be any number, so each is asked once.
// The servers that the Conn knows are asked over and over, so silent hearsay never keeps it from them.
type search struct {
	conn      *Conn
	ctx       context.Context
	sightings chan sighting
	asked     map[string]bool // True while the answer is awaited.
	hearsay   []string        // What the source has named.
	open      int
	outside   int              // Of open, those that ask the source or its hearsay.
	errs      map[string]error // The latest of each address.
}

// search returns the leader's address. Failing that it returns any member's, whose refusal will say
// what is wrong. Either becomes where calls go. It asks the other servers unless the leader is among the first, and is quick.
//
// A member that has no leader may be left over from a cluster that has moved on. So a search that follows one
// which settled for a member does not settle before it has heard the source out.
func (c *Conn) search(ctx context.Context, first []string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, timing.ClientAttempt)
	defer cancel()
	s := &search{conn: c, ctx: ctx, sightings: make(chan sighting), asked: map[string]bool{}, errs: map[string]error{}}
	s.ask(first, s.visit)
	c.mu.Lock()
	thorough := c.settled
	c.mu.Unlock()

	var member string
	var late, discovered bool
	for graces := time.Tick(leaderGrace); ; {
		switch stuck := late || s.open == 0; {
		case stuck && member != "" && (!thorough || discovered && s.outside == 0):
			return c.choose(member, false), nil
		case stuck && !discovered:
			discovered = true
			s.lookOutside(s.discover)
		case s.open == 0:
			return "", fmt.Errorf("no server of the cluster answers: %w", s.failure())
		}
		select {
		case <-graces:
			late = true
			s.askKnownAgain()
		case <-ctx.Done():
			if member != "" {
				return c.choose(member, false), nil
			}
			return "", errors.Join(s.failure(), fmt.Errorf("%d of %d addresses are silent", s.open, len(s.asked)))
		case seen := <-s.sightings:
			if seen.leads {
				return c.choose(seen.address, true), nil
			}
			if seen.member {
				member = cmp.Or(member, seen.address)
			}
			s.note(seen)
		}
	}
}

// choose ends a search, and has calls go to the address. An address that does not lead replaces no server that another search or a refusal
// has named meanwhile.
func (c *Conn) choose(address string, leads bool) string {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.settled = !leads
	if leads || c.leader == "" {
		c.leader = address
	}
	return address
}

func (s *search) lookOutside(f func() sighting) {
	s.outside++
	s.look(func() sighting {
		seen := f()
		seen.outside = true
		return seen
	})
}

func (s *search) look(f func() sighting) {
	s.open++
	go func() {
		select {
		case s.sightings <- f():
		case <-s.ctx.Done():
		}
	}()
}

func (s *search) discover() sighting {
	addresses, err := s.conn.cluster.discover(s.ctx)
	return sighting{hearsay: addresses, err: err}
}

func (s *search) visit(address string) {
	s.look(func() sighting { return s.conn.visit(s.ctx, address) })
}

func (s *search) visitHearsay(address string) {
	s.lookOutside(func() sighting { return s.conn.visitOnce(s.ctx, address) })
}

// ask visits the addresses that have not been asked yet.
func (s *search) ask(addresses []string, visit func(address string)) {
	for _, address := range addresses {
		if _, asked := s.asked[address]; !asked {
			s.asked[address] = true
			visit(address)
		}
	}
}

func (s *search) askKnownAgain() {
	known := s.conn.addresses()
	for _, address := range known {
		if !s.asked[address] {
			delete(s.asked, address)
		}
	}
	s.ask(known, s.visit)
	s.ask(s.conn.cluster.behind(s.hearsay), s.visitHearsay)
}

func (s *search) note(seen sighting) {
	s.open--
	if seen.outside {
		s.outside--
	}
	if seen.address != "" {
		s.asked[seen.address] = false
	}
	if seen.err != nil {
		s.errs[seen.address] = seen.err
	}
	s.ask(s.conn.addresses(), s.visit) // The answer may have had a newer configuration.
	s.hearsay = append(s.hearsay, seen.hearsay...)
	s.ask(seen.hearsay, s.visitHearsay)
	if seen.outside {
		s.ask(s.conn.cluster.behind([]string{seen.address}), s.visitHearsay)
	}
}

// failure joins what went wrong at the source, at the known servers and, if there is room, elsewhere.
func (s *search) failure() error {
	var errs []error
	for _, address := range slices.Concat([]string{""}, s.conn.addresses(), slices.Sorted(maps.Keys(s.errs))) {
		if err := s.errs[address]; err != nil && !slices.Contains(errs, err) && len(errs) < maxErrorsShown {
			errs = append(errs, err)
		}
	}
	if more := len(s.errs) - len(errs); more > 0 {
		errs = append(errs, fmt.Errorf("and %d more", more))
	}
	if s.supplanted() {
		errs = append(errs, ErrSupplanted)
	}
	return errors.Join(errs...)
}

// supplanted reports whether another cluster answers at most of the addresses that this one was last known to have.
func (s *search) supplanted() bool {
	s.conn.mu.Lock()
	defer s.conn.mu.Unlock()
	return supplanted(s.conn.config, func(address string) bool {
		return pb.RefusalOf(s.errs[address]).GetReason() == pb.Reason_WRONG_CLUSTER
	})
}

// addresses returns those that the Conn knows.
func (c *Conn) addresses() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	var addresses []string
	for _, server := range c.config.GetServers() {
		addresses = append(addresses, server.Address)
	}
	return slices.Concat(addresses, c.cluster.Servers, c.cluster.behind(c.cluster.Servers, c.config))
}

func (c *Conn) visit(ctx context.Context, address string) sighting {
	server, err := c.Server(address)
	if err != nil {
		return sighting{address: address, err: err}
	}
	seen := c.describe(ctx, address, server)
	if seen.astray && !seen.leads { // The name may have moved on, and gRPC keeps a connection for as long as anything answers.
		if afresh := c.visitOnce(ctx, address); afresh.member && !afresh.astray {
			c.hangUp(address, server)
			return afresh
		}
	}
	if seen.member {
		c.mu.Lock()
		c.heard[address] = time.Now()
		c.mu.Unlock()
	}
	if seen.spoilt || seen.err != nil && errors.Is(ctx.Err(), context.DeadlineExceeded) && !c.awaitsPage(address) {
		c.hangUp(address, server)
	}
	return seen
}

// visitOnce uses a channel of its own. One that was kept would dial a wrong address for ever.
func (c *Conn) visitOnce(ctx context.Context, address string) sighting {
	channel, err := c.cluster.channel(address, grpc.WithContextDialer(c.cluster.connect))
	if err != nil {
		return sighting{address: address, err: err}
	}
	defer channel.Close()
	return c.describe(ctx, address, channel)
}

func (c *Conn) describe(ctx context.Context, address string, server grpc.ClientConnInterface) sighting {
	d, err := pb.NewClusterServiceClient(server).Describe(ctx, &pb.DescribeRequest{})
	if err != nil {
		return sighting{address: address, astray: !passing(err), spoilt: spoilt(err), err: fmt.Errorf("%s: %v", address, err)}
	}
	seen := c.weigh(address, d)
	seen.address = address
	seen.astray = seen.astray || !seen.member
	return seen
}

// weigh takes what is new from a server's description, and decides whether to use the server.
func (c *Conn) weigh(address string, d *pb.Description) sighting {
	c.mu.Lock()
	defer c.mu.Unlock()
	config := d.Configuration
	switch {
	case config == nil:
		return sighting{err: inNoCluster(address, d)}
	case config.ClusterId != c.id:
		return sighting{err: pb.Refuse(pb.Reason_WRONG_CLUSTER, "%s belongs to cluster %s, not to %s", address, config.ClusterId, c.id)}
	case c.config == nil || config.Number > c.config.Number:
		c.config = config
		c.file.save(config)
	}
	if d.Stage != pb.Description_MEMBER || c.config.Server(d.Server.GetId()) == nil {
		return sighting{err: fmt.Errorf("%s is %v with configuration %d, and does not serve configuration %d", address, d.Stage, config.Number, c.config.Number)}
	}
	c.cluster.prepare(c.config)
	c.term = max(c.term, d.Term)
	if d.Term == c.term && d.Leader != "" {
		c.leaderName = d.Leader
	}
	astray := lists(c.config, address) && c.config.Server(d.Server.GetId()).Address != address
	return sighting{member: true, astray: astray, leads: d.Leader == d.Server.GetName() && d.Term == c.term}
}

func inNoCluster(address string, d *pb.Description) error {
	if len(d.Asides) > 0 {
		return fmt.Errorf("%s has set its data aside, and is in no cluster", address)
	}
	return fmt.Errorf("%s is a spare, in no cluster", address)
}

// findCluster finds out the cluster's id. It outlasts the call that began it, or callers that all have short deadlines would never get an
// id.
func (c *Conn) findCluster(life context.Context, done func()) {
	defer done()
	id, lead := c.poll.run(life, false)
	c.mu.Lock()
	defer c.mu.Unlock()
	c.id = id
	if c.config = lead; lead != nil {
		c.file.save(lead)
	}
}

// awaitID returns nil once the Conn knows which cluster is its own, or is closed. Only a patient caller waits out a dispute.
func (c *Conn) awaitID(ctx context.Context, patient bool) error {
	for c.identify(); c.identified.Err() == nil; {
		select {
		case <-c.identified.Done():
			return nil
		case <-ctx.Done():
			return c.poll.trouble()
		case <-time.After(leaderGrace):
		}
		if trouble, disputed := c.poll.trouble().(dispute); disputed && !patient {
			return trouble
		}
	}
	return nil
}

// claimByCall is how a Conn polls a server.
func (c *Cluster) claimByCall(ctx context.Context, address string) claim {
	d, err := c.describeOnce(ctx, address, &pb.DescribeRequest{})
	switch {
	case err != nil:
		return claim{err: fmt.Errorf("%s: %w", address, err)}
	case d.Configuration == nil:
		return claim{err: inNoCluster(address, d)}
	}
	return claim{config: d.Configuration, led: d.Leader != ""}
}

// configurationsAt returns those that a server remembers, or none if it does not answer.
func (c *Cluster) configurationsAt(ctx context.Context, address string) []*pb.Configuration {
	d, _ := c.describeOnce(ctx, address, &pb.DescribeRequest{History: true})
	return d.GetHistory()
}

func (c *Cluster) describeOnce(ctx context.Context, address string, r *pb.DescribeRequest) (*pb.Description, error) {
	channel, err := c.channel(address, grpc.WithContextDialer(c.connect))
	if err != nil {
		return nil, err
	}
	defer channel.Close()
	return pb.NewClusterServiceClient(channel).Describe(ctx, r)
}
