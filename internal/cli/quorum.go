package cli

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
	"tenure/internal/network/hostport"
)

type leaseQuorum struct {
	Shard  string   `arg:"" optional:"" help:"Leave it out with --prefix."`
	Nodes  []string `arg:"" optional:"" name:"node" sep:"none" help:"The members (default: each shard's candidates, even if they are stopped)."`
	Prefix *string  `env:"-" help:"In place of a shard: all whose names begin with this. An empty one is for all shards."`
	Copies uint32   `env:"-" placeholder:"K" help:"How many members have each write before it is confirmed. The holder's own copy counts."`
	Remove bool     `env:"-" help:"Remove the quorum instead."`
}

// A shardLeft is one that a command for many could do nothing about.
type shardLeft struct {
	Shard string `json:"shard"`
	Why   string `json:"why"`
}

func leftTable(left []shardLeft) *table {
	t := newTable("LEFT ALONE", "WHY")
	for _, l := range left {
		t.add(l.Shard, l.Why)
	}
	return t
}

type quorumsSet struct {
	Shards int         `json:"shards"`
	Left   []shardLeft `json:"left,omitempty"`
}

func (c *leaseQuorum) Validate() error {
	switch {
	case c.Prefix == nil && c.Shard == "":
		return errors.New("name a shard, or else give --prefix")
	case c.Remove && (c.Copies > 0 || len(c.members()) > 0):
		return errors.New("--remove takes no members and no --copies")
	case !c.Remove && c.Copies == 0:
		return errors.New("give --copies, which is on how many members each confirmed write is, or else --remove")
	}
	return nil
}

func (c *leaseQuorum) members() (members []string) {
	names := c.Nodes
	if c.Prefix != nil && c.Shard != "" { // The first argument is then a node too.
		names = append([]string{c.Shard}, names...)
	}
	for _, list := range names {
		members = append(members, hostport.Split(list)...)
	}
	return members
}

func (c *leaseQuorum) Run(ctx context.Context, p *program, o *operator.Operator) error {
	if c.Prefix != nil {
		return c.setMany(ctx, p, o)
	}
	if err := requireShard(ctx, o, c.Shard); err != nil {
		return err
	}
	shard, err := c.wanted(ctx, o, c.Shard)
	if err != nil {
		return err
	}
	if _, err := o.Leases.Quorum(ctx, &pb.QuorumRequest{Shards: []*pb.QuorumRequest_Shard{shard}}); err != nil {
		return fmt.Errorf("%w\n`tenure lease get %s` shows its holder, its candidates and its quorum", err, shard.Shard)
	}
	if c.Remove {
		return p.print(quorumsSet{Shards: 1}, shard.Shard+" has no quorum")
	}
	return p.print(quorumsSet{Shards: 1}, fmt.Sprintf("each confirmed write of %s is on %s", shard.Shard, describeQuorum(shard.Quorum)))
}

func describeQuorum(q *pb.Quorum) string {
	return fmt.Sprintf("%d of %s", q.Copies, strings.Join(q.Members, ", "))
}

func (c *leaseQuorum) wanted(ctx context.Context, o *operator.Operator, shard string) (*pb.QuorumRequest_Shard, error) {
	if c.Remove {
		return &pb.QuorumRequest_Shard{Shard: shard}, nil
	}
	quorum := &pb.Quorum{Members: c.members(), Copies: c.Copies}
	if len(quorum.Members) == 0 {
		lease, err := o.Leases.Get(ctx, &pb.GetLeaseRequest{Shard: shard, Explain: true})
		if err != nil {
			return nil, err
		}
		for _, candidate := range lease.Candidates {
			quorum.Members = append(quorum.Members, candidate.Node)
		}
		quorum.Members = append(quorum.Members, lease.Stopped...) // Their databases may be confirming writes.
		slices.Sort(quorum.Members)
	}
	return &pb.QuorumRequest_Shard{Shard: shard, Quorum: quorum}, nil
}

func (c *leaseQuorum) setMany(ctx context.Context, p *program, o *operator.Operator) error {
	var done quorumsSet
	progress, listed := narrator{program: p}, map[string]bool{}
	err := eachPage(leasePages(ctx, o, *c.Prefix), func(page *pb.ListLeasesResponse) error {
		if done.Shards > 0 {
			progress.update("asking holders", ": "+count(done.Shards, "shard")+" done")
		}
		shards := make([]*pb.QuorumRequest_Shard, len(page.Leases))
		var asking errgroup.Group
		asking.SetLimit(callsAtOnce)
		for i, lease := range page.Leases {
			listed[lease.Shard] = true
			asking.Go(func() (err error) {
				shards[i], err = c.wanted(ctx, o, lease.Shard)
				return err
			})
		}
		err := asking.Wait()
		for _, part := range pb.QuorumParts(shards) {
			if err == nil {
				err = done.set(ctx, o, part)
			}
		}
		return err
	})
	if err == nil && !c.Remove {
		err = done.leaveStopped(ctx, p, o, *c.Prefix, listed)
	}
	switch {
	case err != nil && done.Shards == 0:
		return err
	case err != nil:
		return fmt.Errorf("%w\nAt least %s had been done. The same command does the rest", err, count(done.Shards, "shard"))
	case done.Shards+len(done.Left) == 0:
		return fmt.Errorf("there are no %s; check the prefix with `tenure lease list`", strings.TrimPrefix(shardsWith(*c.Prefix), "all "))
	}
	summary := "set the quorums of " + count(done.Shards, "shard")
	if c.Remove {
		summary = "removed the quorums of " + count(done.Shards, "shard")
	}
	if len(done.Left) == 0 {
		return p.print(done, summary)
	}
	return errors.Join(p.print(done, leftTable(done.Left), summary),
		fmt.Errorf("it left %s alone; mend what is named, and run the same command again", count(len(done.Left), "shard")))
}

// leaveStopped names the shards whose nodes are all stopped, which the list leaves out.
func (done *quorumsSet) leaveStopped(ctx context.Context, p *program, o *operator.Operator, prefix string, listed map[string]bool) error {
	unled, err := findLeases(ctx, p, o, &pb.FindLeasesRequest{Prefix: prefix, Unled: true})
	for _, l := range unled {
		if !listed[l.Shard] {
			done.Left = append(done.Left, shardLeft{l.Shard, l.WhyUnled})
		}
	}
	return err
}

// set halves a request that is refused for some shard's sake, so that one which is vacant, or lacks a member, holds up no other.
func (done *quorumsSet) set(ctx context.Context, o *operator.Operator, shards []*pb.QuorumRequest_Shard) error {
	_, err := o.Leases.Quorum(ctx, &pb.QuorumRequest{Shards: shards})
	refusal := pb.RefusalOf(err)
	switch {
	case err == nil:
		done.Shards += len(shards)
	case refusal == nil, refusal.Reason.Transient(), !namesOneOf(refusal, shards):
		return err
	case len(shards) == 1:
		done.Left = append(done.Left, shardLeft{shards[0].Shard, refusal.Message})
	default:
		if err := done.set(ctx, o, shards[:len(shards)/2]); err != nil {
			return err
		}
		return done.set(ctx, o, shards[len(shards)/2:])
	}
	return nil
}

func namesOneOf(refusal *pb.Refusal, shards []*pb.QuorumRequest_Shard) bool {
	return slices.ContainsFunc(shards, func(s *pb.QuorumRequest_Shard) bool { return strings.Contains(refusal.Message, "shard "+s.Shard) })
}
