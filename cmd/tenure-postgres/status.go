//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	pb "tenure/api/tenure/v1"
)

// These commands run on any machine that reaches Tenure and the nodes.

// A status is what Tenure and the three nodes say.
type status struct {
	Shard      string   `json:"shard"`
	Holder     string   `json:"holder"`
	Committing bool     `json:"committing"`
	WhyNot     string   `json:"why_not,omitzero"`
	Nodes      []report `json:"nodes"`
}

// status goes by the node's own flags, if it has them, when Tenure cannot say who the members are.
func (n *node) status(ctx context.Context) (s status, err error) {
	asking, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	var lease *pb.Lease
	l, silent := n.tenure.ledger(asking)
	if silent == nil {
		lease, silent = n.tenure.leases.Get(asking, &pb.GetLeaseRequest{Shard: l.Shard})
	} else if l.Members, err = n.members(); err != nil {
		return s, fmt.Errorf("%w. To ask the nodes all the same, give --address and --peers", silent)
	}
	s = status{Shard: n.tenure.shard, Holder: lease.GetHolder(), Nodes: survey(ctx, l.Members, n.HTTPOffset)}
	if s.Committing = s.primary().Committing; !s.Committing {
		s.WhyNot = s.diagnose(l, silent)
	}
	return s, nil
}

// primary is the zero report if there is none.
func (s status) primary() (latest report) {
	for _, r := range s.Nodes {
		if r.Role == isPrimary && r.Token >= latest.Token {
			latest = r
		}
	}
	return latest
}

func (s status) count(is func(report) bool) int {
	return len(slices.DeleteFunc(slices.Clone(s.Nodes), func(r report) bool { return !is(r) }))
}

func (s status) lockedOut() bool { return s.count(func(r report) bool { return r.LockedOut }) > 0 }

func (s status) diagnose(l ledger, silent error) string {
	led := s.primary().Role == isPrimary
	switch {
	case errors.Is(silent, errNoCharter):
		return fmt.Sprintf("%v. Run tenure-postgres adopt on the node that has the data", silent)
	case silent != nil && !led:
		return fmt.Sprintf("no node may lead while Tenure does not answer: %v", silent)
	case s.lockedOut():
		return "the nodes cannot log in to PostgreSQL. Mend PGPASSFILE or pg_hba.conf; nothing needs adopting"
	case led && s.count(func(r report) bool { return r.Role == isReplica }) == 0:
		return "a commit needs a standby, and none is streaming"
	case led:
		return cmp.Or(s.primary().Trouble, "the primary has yet to make one")
	case l.Sole != "":
		return fmt.Sprintf("%s has been adopted, and no other node may lead until it has. If it cannot, run tenure-postgres adopt again", l.Sole)
	case s.count(func(r report) bool { return r.Whole }) < 2:
		return "a promotion needs two nodes that are whole. Bring another back, or run tenure-postgres adopt on the one that is furthest ahead"
	case s.Holder != "":
		return s.Holder + " has the lease, and has not been promoted yet"
	}
	return "no node has the lease. If this lasts, the node that is furthest ahead may be drained or declining: see tenure lease get"
}

func (s status) String() string {
	var out strings.Builder
	if s.Committing {
		fmt.Fprintf(&out, "%s: commits are going through, on %s\n\n", s.Shard, s.primary().Node)
	} else {
		fmt.Fprintf(&out, "%s: COMMITS ARE NOT GOING THROUGH: %s\n\n", s.Shard, s.WhyNot)
	}
	table := tabwriter.NewWriter(&out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "NODE\tADDRESS\tROLE\tTOKEN\tWAL\tLAG\tREPLAY LAG\tPENDING RESTART")
	var notes []string
	for _, r := range s.Nodes {
		position := "\t"
		if r.Received != 0 {
			position = fmt.Sprintf("%d\t%v", r.Token, r.Received)
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", cmp.Or(r.Node, "?"), r.Address, r.Role, position,
			s.lag(r, r.Received), s.lag(r, r.Replayed), strings.Join(r.PendingRestart, ","))
		for _, note := range append([]string{r.Trouble}, r.Mistakes...) {
			if note != "" {
				notes = append(notes, fmt.Sprintf("\n%s: %s", cmp.Or(r.Node, r.Address), note))
			}
		}
	}
	_ = table.Flush() // It is in memory.
	return strings.TrimSuffix(out.String()+strings.Join(notes, ""), "\n")
}

func (s status) lag(r report, at lsn) string {
	end := s.primary().Received
	if r.Role == isPrimary || min(end, at) == 0 {
		return ""
	}
	return fmt.Sprintf("%d kB", (max(end, at)-at+999)/1000)
}

type statusCommand struct {
	Tenure tenureFlags `embed:""`
	JSON   bool        `help:"Print JSON."`
}

func (c *statusCommand) run(ctx context.Context, n *node) (err error) {
	if n.tenure, err = c.Tenure.dial(n, ""); err != nil {
		return err
	}
	defer n.tenure.close()
	s, err := n.status(ctx)
	if err != nil {
		return err
	}
	if c.JSON {
		err = json.NewEncoder(os.Stdout).Encode(s)
	} else {
		_, err = fmt.Println(s)
	}
	if err == nil && !s.Committing {
		return errors.New("commits are not going through")
	}
	return err
}

type switchoverCommand struct {
	Tenure  tenureFlags   `embed:""`
	To      string        `arg:"" optional:"" placeholder:"NODE" help:"The next primary (default: the replica that has replayed most)."`
	Timeout time.Duration `default:"1m" help:"How long to wait for its first commit."`
}

func (c *switchoverCommand) run(ctx context.Context, n *node) (err error) {
	if n.tenure, err = c.Tenure.dial(n, ""); err != nil {
		return err
	}
	defer n.tenure.close()
	s, err := n.status(ctx)
	if err != nil {
		return err
	}
	from := s.primary()
	if c.To != "" && c.To == from.Node {
		fmt.Println(c.To, "is the primary already")
		return nil
	}
	to, err := s.successor(c.To)
	if err != nil {
		return fmt.Errorf("%w\n\n%v", err, s)
	}
	// The shutdown has only a fifth of the ttl for its own. After that it is a kill, and the node has to be rewound.
	old := session{address: from.Address, anyCharter: true}
	if _, err := old.checkpoint(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "going on without a checkpoint:", err)
	}
	old.close()

	ctx, cancel := context.WithTimeoutCause(ctx, c.Timeout, fmt.Errorf("%s has not begun to commit: see tenure-postgres status", to.Node))
	defer cancel()
	if _, err := n.tenure.leases.Move(ctx, &pb.MoveRequest{Shard: s.Shard, Node: to.Node}); err != nil {
		return fmt.Errorf("move the lease: %w", err)
	}
	return until(ctx, func() (bool, error) {
		s, _ := n.status(ctx) // It has no primary if that fails.
		switch now := s.primary(); {
		case !now.Committing || now.Token <= from.Token:
			return false, nil
		case now.Node != to.Node:
			return false, fmt.Errorf("%s has taken over, and not %s, whose log says whether it was tried", now.Node, to.Node)
		}
		fmt.Printf("%s has taken over from %s, and commits are going through\n", to.Node, from.Node)
		return true, nil
	})
}

// successor is the replica with that name, or else the best.
func (s status) successor(name string) (best report, err error) {
	if s.primary().Role != isPrimary {
		return best, errors.New("there is no primary to hand over")
	}
	if s.lockedOut() {
		return best, errors.New("no node could be promoted while they cannot log in to PostgreSQL")
	}
	for _, r := range s.Nodes {
		fit := r.Role == isReplica && r.Whole
		wanted := name == "" || name == r.Node
		if fit && wanted && r.Replayed >= best.Replayed {
			best = r
		}
	}
	if best.Role != isReplica {
		return best, fmt.Errorf("there is no replica %sto hand over to", strings.TrimLeft(name+" ", " "))
	}
	return best, nil
}
