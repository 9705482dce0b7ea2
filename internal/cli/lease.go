package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/cli/operator"
	"tenure/internal/core/timing"
	"tenure/internal/network/certs"
)

// callsAtOnce is how many calls a command has open, where it needs one for each of many shards or nodes.
const callsAtOnce = 32

type leaseCommands struct {
	Get    leaseGet    `cmd:"" help:"Show who holds a shard."`
	List   leaseList   `cmd:"" help:"List the shards and their holders."`
	Watch  leaseWatch  `cmd:"" help:"List the holders, and then every change as it happens."`
	Move   leaseMove   `cmd:"" help:"Ask a shard's holder to hand it to another candidate."`
	Revoke leaseRevoke `cmd:"" help:"Take a shard from a holder that will not yield: renew its lease no more, and wait the ttl out."`

	Failovers leaseFailovers `cmd:"" help:"Show the latest failovers, with their causes and how long they took."`
	Pause     leasePause     `cmd:"" help:"For a time, let no shard of a prefix go to another node than its last holder."`
	Resume    leaseResume    `cmd:"" help:"End a pause early."`
	Retire    leaseRetire    `cmd:"" help:"Have shards granted no more, and delete their metadata."`
	Rebalance leaseRebalance `cmd:"" help:"Even out the leases, and give shards to the candidates that rank highest."`

	Quorum     leaseQuorum     `cmd:"" help:"Say on how many replicas each confirmed write is, so that a failover loses none."`
	Policy     leasePolicy     `cmd:"" help:"Prefer or forbid zones for a prefix, say that its bare numbers never fork, or list the policies."`
	AcceptLoss leaseAcceptLoss `cmd:"" help:"Give each shard that waits to its best live replica, and lose the writes that this lacks."`
}

type leaseGet struct {
	Shard     string `arg:""`
	MustExist bool   `help:"Fail if no shard of that name is known. Without this it is shown as vacant, since it may yet be acquired."`
}

func (c *leaseGet) Run(ctx context.Context, p *program, o *operator.Operator) error {
	lease, err := c.withPositions(ctx, o)
	if err != nil {
		return err
	}
	lines := []any{leaseTable(lease)}
	if len(lease.Candidates) > 0 {
		lines = append(lines, "", candidateTable(lease.Candidates))
	}
	lines = slices.Concat(lines, describeSuccession(lease), describeCover(lease))
	why, err := explainVacancy(ctx, o, lease)
	if err != nil {
		return err
	}
	if lease.Unknown && c.MustExist {
		return unknownShard(c.Shard)
	}
	return p.print(lease, append(lines, why...)...)
}

// withPositions gives the replicas a second to answer.
func (c *leaseGet) withPositions(ctx context.Context, o *operator.Operator) (*pb.Lease, error) {
	request := &pb.GetLeaseRequest{Shard: c.Shard, Explain: true, AskPositions: true}
	for began := time.Now(); ; request.AskPositions = false {
		lease, err := o.Leases.Get(ctx, request)
		if err != nil || !slices.ContainsFunc(lease.Candidates, (*pb.Lease_Candidate).GetAsked) || time.Since(began) > time.Second {
			return lease, err
		}
		if err := operator.Pause(ctx, operator.PollEvery/5); err != nil {
			return nil, err
		}
	}
}

// candidateState is one word.
func candidateState(c *pb.Lease_Candidate) string {
	switch {
	case !c.Live:
		return "silent"
	case c.Condition != 0:
		return strings.ReplaceAll(words(c.Condition), " ", "-")
	case c.Unfit:
		return "unfit"
	}
	return "live"
}

func candidateTable(candidates []*pb.Lease_Candidate) *table {
	t := newTable("CANDIDATE", "STATE", "POSITION", "FAILURES", "EPOCH", "PROVEN TO")
	for _, c := range candidates {
		state := candidateState(c)
		if c.Forbidden {
			state += ",forbidden"
		}
		if c.Restarted {
			state += ",restarted"
		}
		t.add(c.Node, state, ifSet(c.Position), c.Failures, ifSet(c.Epoch), ifSet(c.ProvenTo))
	}
	return t
}

func ifSet(number *uint64) string {
	if number == nil {
		return ""
	}
	return fmt.Sprint(*number)
}

type prefixFlag struct {
	Prefix string `help:"Only the names that begin with this."`
}

type leaseList struct {
	prefixFlag
	Unled    bool   `xor:"which" help:"Only those that count as unled, each with the reason."`
	AtRisk   bool   `xor:"which" help:"Only those that are led, and that one more failure would stop, each with the reason."`
	Degraded bool   `xor:"which" help:"Only those that are led, and have a standby that is down, behind or in need of a rebuild."`
	Node     string `xor:"which" placeholder:"NAME" help:"Only those that this node holds."`
}

// sayIfNarrowed keeps a team's part of the shards from passing for all of them.
func (p *program) sayIfNarrowed(prefix string) {
	if prefix != "" || p.Certs == "" {
		return
	}
	if own, err := certs.Inspect(p.Certs); err == nil && len(own.Prefixes()) == 1 {
		p.say("this certificate is shown only the %v", own.Prefixes())
	}
}

// Run prints each page as it comes, so its memory does not grow with the list.
func (c *leaseList) Run(ctx context.Context, p *program, o *operator.Operator) error {
	p.sayIfNarrowed(c.Prefix)
	if c.Unled || c.AtRisk || c.Degraded || c.Node != "" {
		return c.find(ctx, p, o)
	}
	out := &pagedOutput{program: p, field: "leases"}
	t := leaseTable()
	err := eachPage(leasePages(ctx, o, c.Prefix), func(page *pb.ListLeasesResponse) error {
		if len(page.Leases) == 0 {
			return nil
		}
		return out.page(&pb.ListLeasesResponse{Leases: page.Leases}, func() string { return addLeases(t, page.Leases).take() })
	})
	if err != nil {
		return err
	}
	return out.end(&pb.ListLeasesResponse{}, t)
}

func leasePages(ctx context.Context, o *operator.Operator, prefix string) func(after string) (*pb.ListLeasesResponse, error) {
	return func(after string) (*pb.ListLeasesResponse, error) {
		return o.Leases.List(ctx, &pb.ListLeasesRequest{Prefix: prefix, After: after})
	}
}

func listLeases(ctx context.Context, o *operator.Operator, prefix string) ([]*pb.Lease, error) {
	return allPages((*pb.ListLeasesResponse).GetLeases, leasePages(ctx, o, prefix))
}

type pageOfList interface{ GetNext() string }

// eachPage fetches the next page while each has the last.
func eachPage[Page pageOfList](fetch func(after string) (Page, error), each func(Page) error) error {
	var last errgroup.Group
	for after := ""; ; {
		page, err := fetch(after)
		if err = cmp.Or(last.Wait(), err); err != nil {
			return err
		}
		after = page.GetNext()
		if after == "" {
			return each(page)
		}
		last.Go(func() error { return each(page) })
	}
}

func allPages[Page pageOfList, Item any](items func(Page) []Item, fetch func(after string) (Page, error)) (all []Item, err error) {
	err = eachPage(fetch, func(page Page) error {
		all = append(all, items(page)...)
		return nil
	})
	return all, err
}

func leaseTable(leases ...*pb.Lease) *table {
	return addLeases(newTable("SHARD", "HOLDER", "TOKEN", "TTL", "ADDRESS", "MOVING TO"), leases)
}

func addLeases(t *table, leases []*pb.Lease) *table {
	for _, l := range leases {
		switch {
		case l.Holder == "" && l.Retired:
			t.add(l.Shard, "(retired)", "", "", "", "")
		case l.Holder == "":
			t.add(l.Shard, "(vacant)", "", "", "", l.Successor)
		case l.Revoked:
			t.add(l.Shard, l.Holder+" (revoked)", l.Token, l.Ttl.AsDuration(), l.Address, l.Successor)
		default:
			t.add(l.Shard, l.Holder, l.Token, l.Ttl.AsDuration(), l.Address, l.Successor)
		}
	}
	return t
}

type leaseWatch struct {
	prefixFlag
	After uint64 `placeholder:"REVISION" help:"Resume after this revision, with no opening list."`
	// These have no variables, since those of `cluster publish` would have its file replaced.
	File     string `env:"-" placeholder:"PATH" help:"Print nothing, and keep this file current: a line of SHARD NODE TOKEN ADDRESS for each held shard."`
	OnChange string `env:"-" placeholder:"COMMAND" help:"A shell command to run after each change to the file. It is retried until it succeeds."`
}

func (c *leaseWatch) Validate() error {
	switch {
	case c.OnChange != "" && c.File == "":
		return errors.New("--on-change needs --file, from which the command reads the holders")
	case c.File != "" && c.After != 0:
		return errors.New("--file begins with the whole list, so it cannot go with --after")
	}
	return nil
}

func (c *leaseWatch) Run(ctx context.Context, p *program, o *operator.Operator) error {
	ctx = p.reloadAtSIGHUP(ctx, p.reloadLog())
	// A watch outlasts any outage, so a wrong address has to be found out first.
	if _, err := o.Cluster.Status(ctx, &pb.StatusRequest{}); err != nil {
		return err
	}
	p.sayIfNarrowed(c.Prefix)
	watch := c.printChanges
	if c.File != "" {
		watch = c.keepFile
	}
	if err := watch(ctx, p, o.Conn); ctx.Err() == nil {
		return err
	}
	return nil // Interrupting it is the only way to end it.
}

func (c *leaseWatch) printChanges(ctx context.Context, p *program, conn *client.Conn) error {
	opening := c.After == 0
	return conn.Watch(ctx, c.Prefix, c.After, func(message *pb.WatchResponse) error {
		var lines []any
		if opening {
			opening = false
			lines = []any{leaseTable(message.Holders...), fmt.Sprintf("\nas of revision %d; then:", message.Revision)}
		}
		for _, change := range message.Changes {
			lines = append(lines, describeLeaseChange(change))
		}
		if lines == nil {
			return nil
		}
		return p.print(message, lines...)
	})
}

func describeLeaseChange(c *pb.WatchResponse_Change) string {
	if c.Lease.GetHolder() == "" {
		return fmt.Sprintf("%d  %s is vacant", c.Revision, c.Lease.GetShard())
	}
	return fmt.Sprintf("%d  %s is held by %s with token %d", c.Revision, c.Lease.Shard, c.Lease.Holder, c.Lease.Token)
}

type leaseMove struct {
	Shard string `arg:""`
	Node  string `arg:"" help:"A live candidate for the shard."`
	// NoWait gains a prompt return, which was not measured. It is off so that success means that the shard has moved. Turn it on in a script
	// that follows the outcome itself. There is no journal entry.
	NoWait bool `help:"Return once the move is logged."`
	// AcceptLoss gains a holder for a shard whose furthest replica is gone. It is off since it gives up confirmed writes. Turn it on when
	// `tenure lease get` says that nothing else will do. See journal/bugs/move-meets-a-vacancy.md.
	AcceptLoss bool `env:"-" help:"Give the node the shard even if it is behind, and lose the writes that it lacks."`
}

func (c *leaseMove) Run(ctx context.Context, p *program, o *operator.Operator) error {
	if _, err := o.Leases.Move(ctx, &pb.MoveRequest{Shard: c.Shard, Node: c.Node, AcceptLoss: &c.AcceptLoss}); err != nil {
		return err
	}
	var longestTTL time.Duration
	var arrived bool    // The node has been granted the shard...
	var granted uint64  // ...under this token.
	var outgoing uint64 // A token under the node's own name that has been revoked, or is an earlier process's.
	progress := narrator{program: p}
	ableAt := time.Now() // When the node was last seen in a state in which it might lead.
	for began := time.Now(); ; {
		lease, err := o.Leases.Get(ctx, &pb.GetLeaseRequest{Shard: c.Shard, Explain: !c.NoWait, AskHolder: arrived})
		longestTTL = max(longestTTL, lease.GetTtl().AsDuration())
		if lease.GetHolder() == c.Node && (lease.Successor == c.Node || lease.Revoked) {
			outgoing = lease.Token
		}
		asked := arrived
		arrived = lease.GetHolder() == c.Node && lease.Token != outgoing
		overdue := time.Since(began) > longestTTL+p.Timeout+timing.ReplicaWait // A holder that has died is gone by now.
		state := c.inability(lease)
		if state == "" {
			ableAt = time.Now()
		}
		switch {
		case err != nil:
			return err
		case c.NoWait, arrived && asked && !lease.Promoting:
			return p.print(lease, leaseTable(lease))
		case arrived && !asked:
			granted = lease.Token
			continue
		case asked && lease.Token != granted:
			return fmt.Errorf("%s was granted %s, and has given it up without leading; see its log, and `tenure lease get %[2]s`", c.Node, c.Shard)
		case arrived:
			progress.update("waiting for "+c.Node+" to be promoted", "")
		case lease.Successor != c.Node && (lease.Holder != "" || overdue):
			return fmt.Errorf("%s is held by %s, and is no longer moving to %s: that is behind or is not live, or the holder has failed; see `tenure lease get %[1]s`%[4]s",
				c.Shard, cmp.Or(lease.Holder, "nobody"), c.Node, atRisk(lease))
		case time.Since(ableAt) > timing.ReplicaWait:
			return c.callOff(ctx, o, lease, state)
		case overdue:
			return fmt.Errorf("%s has not reached %s yet. The move stands, but either that cannot lead, or the holder does not yield; "+
				"see `tenure lease get %[1]s`. `tenure lease revoke %[1]s` takes the shard from its holder%[3]s", c.Shard, c.Node, atRisk(lease))
		case lease.WhyAtRisk != "": // That may be what the move waits for.
			progress.update("waiting for the move"+atRisk(lease), "")
		}
		if err := operator.Pause(ctx, operator.PollEvery); err != nil {
			return fmt.Errorf("the move goes on without this command: %w", err)
		}
	}
}

// inability returns the target's state if the shard is still led by another, and that state keeps the holder from being asked to yield.
func (c *leaseMove) inability(l *pb.Lease) string {
	for _, each := range l.GetCandidates() {
		unable := !each.Live || each.Unfit || each.Condition == pb.Replica_DOWN || each.Condition == pb.Replica_NEEDS_REBUILD && !c.AcceptLoss
		if each.Node == c.Node && unable && l.Holder != "" && l.Holder != c.Node && !l.Revoked {
			return candidateState(each)
		}
	}
	return ""
}

// callOff moves the shard to its own holder. The call is dated, so it undoes no later move, and brings back no holder that has since lost the shard.
func (c *leaseMove) callOff(ctx context.Context, o *operator.Operator, seen *pb.Lease, state string) error {
	status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	var lease *pb.Lease
	if err == nil {
		lease, err = o.Leases.Get(ctx, &pb.GetLeaseRequest{Shard: c.Shard})
	}
	if err == nil && (lease.Token != seen.Token || lease.Successor != c.Node || lease.Revoked) {
		err = errors.New("the shard has changed meanwhile")
	}
	if err == nil {
		_, err = o.Leases.Move(ctx, &pb.MoveRequest{Shard: c.Shard, Node: seen.Holder, IfNoneSince: &status.Revision})
	}
	outcome := fmt.Sprintf("so the move is called off, and %s leads on", seen.Holder)
	if err != nil {
		outcome = fmt.Sprintf("and the move could not be called off (%s); see `tenure lease get %s`", explain(err), c.Shard)
	}
	return fmt.Errorf("%s cannot take %s: its state is %s, %s; mend that replica, or choose another%s", c.Node, c.Shard, state, outcome, atRisk(seen))
}

type leaseRevoke struct {
	Shard string `arg:""`
	Token uint64 `help:"Revoke only the lease with this token. The default is the present one."`
	// NoWait gains a prompt return, which was not measured. It is off so that success means that the lease has ended. Turn it on in a script
	// that follows the outcome itself. There is no journal entry.
	NoWait bool `help:"Return once the revocation is logged."`
	// HolderIsStopped gains an end to a lease whose sponsors are all gone for good. It is off because a false word makes two holders. Turn
	// it on when `tenure lease get` asks for it. See journal/leases/failsafe.md.
	HolderIsStopped bool `env:"-" help:"End the lease though no sponsor has retracted. This is your word that the holder and its database are stopped."`
}

func (c *leaseRevoke) Run(ctx context.Context, p *program, o *operator.Operator) error {
	lease, err := o.Leases.Get(ctx, &pb.GetLeaseRequest{Shard: c.Shard})
	if err != nil {
		return err
	}
	if lease.Token == 0 {
		return fmt.Errorf("%s has no holder", c.Shard)
	}
	token := cmp.Or(c.Token, lease.Token)
	if _, err := o.Leases.Revoke(ctx, &pb.RevokeRequest{Shard: c.Shard, Token: token, HolderStopped: c.HolderIsStopped}); err != nil {
		return err
	}
	for patience := time.Now().Add(2 * lease.Ttl.AsDuration()); ; { // A promise may outlast a renewal by a ttl.
		overdue := time.Now().After(patience)
		lease, err := o.Leases.Get(ctx, &pb.GetLeaseRequest{Shard: c.Shard, Explain: overdue})
		switch {
		case err != nil:
			return fmt.Errorf("token %d is revoked, and runs out without this command: %w", token, err)
		case c.NoWait, lease.Token != token:
			return p.print(lease, leaseTable(lease))
		case lease.Cover.GetStuck():
			return fmt.Errorf("token %d is revoked, but %s", token, lease.WhyUnled)
		}
		if err := operator.Pause(ctx, operator.PollEvery); err != nil {
			return fmt.Errorf("token %d is revoked, and runs out without this command: %w", token, err)
		}
	}
}
