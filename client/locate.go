package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	pb "tenure/api/tenure/v1"
)

// locate returns where a call should go, and the id of the cluster that it is meant for.
func (c *Conn) locate(ctx context.Context) (address, id string, err error) {
	c.mu.Lock()
	address = c.leader
	c.mu.Unlock()
	if address == "" {
		if address, err = c.search(ctx); err != nil {
			return "", "", err
		}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.leader = address
	return address, c.id, nil
}

// refreshEvery is less than the seconds for which any reshape shows its newcomers as learners.
const refreshEvery = time.Second

// followReshapes keeps the configuration current. Answers do not carry it, so a Conn could otherwise
// talk to one leader while every other server that it knows is replaced.
func (c *Conn) followReshapes(ctx context.Context) {
	for ticks := time.Tick(refreshEvery); ; {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		c.mu.Lock()
		leader := c.leader
		c.mu.Unlock()
		if leader != "" {
			ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
			c.visit(ctx, leader)
			cancel()
		}
	}
}

// A sighting is what one address, or the outside source, had to say.
type sighting struct {
	member string   // The address, if a member of the cluster is there.
	leads  bool     // It believes that it leads, in the highest term heard of.
	others []string // More addresses to try.
	err    error
}

// search asks every address that it knows or learns of, side by side, until it finds the leader.
// Failing that it returns any member, whose refusal will say what is wrong.
func (c *Conn) search(ctx context.Context) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, attemptTimeout)
	defer cancel()
	sightings, open, asked := make(chan sighting), 0, map[string]bool{}
	look := func(f func() sighting) {
		open++
		go func() {
			select {
			case sightings <- f():
			case <-ctx.Done():
			}
		}()
	}
	visit := func(addresses []string) {
		for _, address := range addresses {
			if !asked[address] {
				asked[address] = true
				look(func() sighting { return c.visit(ctx, address) })
			}
		}
	}
	visit(c.addresses())

	var member string
	var errs []error
	grace, late, discovered := time.After(leaderGrace), false, false
	for {
		if stuck := late || open == 0; stuck && member != "" {
			return member, nil
		} else if stuck && !discovered {
			discovered = true
			look(func() (s sighting) {
				s.others, s.err = c.cluster.discover(ctx)
				return s
			})
		} else if open == 0 {
			return "", fmt.Errorf("no server of the cluster answers: %w", errors.Join(errs...))
		}
		select {
		case <-grace:
			late = true
		case <-ctx.Done():
			return "", errors.Join(append(errs, fmt.Errorf("%d of %d addresses are silent", open, len(asked)))...)
		case s := <-sightings:
			if s.leads {
				return s.member, nil
			}
			open, member, errs = open-1, cmp.Or(member, s.member), append(errs, s.err)
			visit(s.others)
		}
	}
}

func (c *Conn) addresses() []string {
	c.mu.Lock()
	defer c.mu.Unlock()
	var addresses []string
	for _, server := range c.config.GetServers() {
		addresses = append(addresses, server.Address)
	}
	return append(addresses, c.cluster.Servers...)
}

func (c *Conn) visit(ctx context.Context, address string) sighting {
	server, err := c.Server(address)
	if err != nil {
		return sighting{err: err}
	}
	d, err := pb.NewClusterServiceClient(server).Describe(ctx, &pb.DescribeRequest{})
	if err != nil {
		if errors.Is(ctx.Err(), context.DeadlineExceeded) {
			c.hangUp(address, server)
		}
		return sighting{err: fmt.Errorf("%s: %v", address, err)}
	}
	s := c.weigh(address, d)
	s.others = c.addresses()
	return s
}

// weigh takes what is new from a server's description, and decides whether to use the server.
func (c *Conn) weigh(address string, d *pb.Description) sighting {
	c.mu.Lock()
	defer c.mu.Unlock()
	config := d.Configuration
	switch {
	case config == nil:
		return sighting{err: fmt.Errorf("%s is a spare, in no cluster", address)}
	case c.id != "" && config.ClusterId != c.id:
		return sighting{err: pb.Refuse(pb.Reason_WRONG_CLUSTER, "%s belongs to cluster %s, not to %s", address, config.ClusterId, c.id)}
	case c.config == nil || config.Number > c.config.Number:
		c.id, c.config = config.ClusterId, config
		c.file.save(config)
	}
	if d.Stage != pb.Description_MEMBER || c.config.Server(d.Server.GetId()) == nil {
		return sighting{err: fmt.Errorf("%s is %v with configuration %d, and does not serve configuration %d", address, d.Stage, config.Number, c.config.Number)}
	}
	c.term = max(c.term, d.Term)
	return sighting{member: address, leads: d.Leader == d.Server.GetName() && d.Term == c.term}
}
