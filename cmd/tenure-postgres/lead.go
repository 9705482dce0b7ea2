//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"
)

// These are the hooks of `tenure hold`.

var errNotStandby = errors.New("PostgreSQL is not running as a standby")

// walEnd is SQL for the end of a server's WAL, whether or not it has been replayed.
const walEnd = `case when pg_is_in_recovery() then greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) else pg_current_wal_lsn() end - '0/0'`

// hint is for Tenure's choice: the more reigns first, and then the more WAL. It fails on a node that is not fit to lead.
func (n *node) hint(ctx context.Context) (uint64, error) {
	h, err := knownHistory()
	if err = errors.Join(err, checkDoubt()); err != nil {
		return 0, err
	}
	var end lsn
	var quorum string
	const query = "select " + walEnd + ", current_setting('synchronous_standby_names')"
	if err := ask(ctx, n.Address, query, &end, &quorum); err != nil {
		return 0, err
	}
	if err := checkQuorum(quorum); err != nil {
		return 0, err
	}
	const lsnBits = 50 // A pebibyte of WAL.
	return uint64(len(h.reached(end)))<<lsnBits + uint64(end), nil
}

func (n *node) printPosition(ctx context.Context) error {
	hint, err := n.hint(ctx)
	if err == nil {
		_, err = fmt.Println(hint)
	}
	return err
}

// promote makes a primary of this node if it and a peer have sealed for the token, and the peer has nothing that
// it lacks. Otherwise it fails, hold releases the lease, and the canvass is run again.
func (n *node) promote(ctx context.Context, granted uint64) error {
	b, err := awaitBriefing(ctx, granted)
	if err != nil {
		return err
	}
	// The ledger's word is not enough, since Tenure may have been restored from a backup.
	sole := b.Ledger.Sole == n.Address && exists(soleFile)
	if b.Ledger.Sole != "" && b.Ledger.Sole != n.Address {
		return fmt.Errorf("only %s may lead, until it has seen another node catch up with it", b.Ledger.Sole)
	}
	peers := n.gatherPromises(ctx, b.Token)
	// A move has no canvass, and the shard must not wait for a node that would have declined one.
	if _, err := n.hint(ctx); err != nil {
		return err
	}
	// We seal last. If the old primary still runs, whoever seals first falls behind.
	var theirs []position
	if !sole {
		if theirs, err = peers.first(ctx); err != nil {
			return err
		}
	}
	return exclusively(ctx, func() error {
		h, ours, err := n.sealForSelf(ctx, b)
		if err != nil {
			return err
		}
		if len(peers.promises) > 0 {
			theirs = append(theirs, <-peers.promises)
		}
		if !sole && !slices.ContainsFunc(theirs, ours.covers) {
			return fmt.Errorf("a peer may have commits that this node lacks: it is at %+v, and they at %+v", ours, theirs)
		}
		return n.beginReign(ctx, h, reign{Token: b.Token, Start: ours.End})
	})
}

// sealForSelf fails unless this node's own promise counts, and it has never led under the token or a later one.
func (n *node) sealForSelf(ctx context.Context, b briefing) (history, position, error) {
	last, err := promised()
	if err != nil {
		return nil, position{}, err
	}
	if b.Token <= last {
		return nil, position{}, fmt.Errorf("token %d is spent: this node has sealed for %d", b.Token, last)
	}
	h, ours, err := n.seal(ctx, primary{address: n.Address, token: b.Token}, b.Ledger)
	if err == nil && b.Token <= ours.Reign {
		err = fmt.Errorf("token %d is spent: this node has WAL of token %d", b.Token, ours.Reign)
	}
	return h, ours, errors.Join(err, checkDoubt())
}

// A gathering is a holder's wait for its peers' promises.
type gathering struct {
	promises chan position // Each peer's position, once it has sealed for the token.
	hope     chan struct{} // Has a value whenever a peer that can promise has answered.
}

func (n *node) gatherPromises(ctx context.Context, token uint64) gathering {
	g := gathering{make(chan position, len(n.Peers)), make(chan struct{}, 1)}
	for _, address := range n.Peers {
		go func() {
			peer := session{address: address}
			defer peer.close()
			_ = until(ctx, func() (bool, error) { // Only ctx ends it otherwise.
				var text string
				if peer.ask(ctx, "select coalesce(pg_read_file('../"+promiseFile+"', 0, 1024, true), '') where "+isWhole, &text) != nil {
					return false, nil
				}
				var p promise
				if json.Unmarshal([]byte(text), &p) == nil && p.isFor(token, n.Address) {
					g.promises <- p.position
					return true, nil
				}
				select {
				case g.hope <- struct{}{}:
				default:
				}
				return false, nil
			})
		}()
	}
	return g
}

// first does not keep the lease from others, who may be able to use it, while no peer is in sight.
func (g gathering) first(ctx context.Context) ([]position, error) {
	for {
		select {
		case p := <-g.promises:
			return []position{p}, nil
		case <-g.hope:
		case <-time.After(answerTime):
			return nil, errors.New("no other node that could vouch for this one answers. If both are gone for good, run tenure-postgres adopt")
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (n *node) beginReign(ctx context.Context, h history, r reign) error {
	past, err := latestTimeline()
	if err != nil {
		return err
	}
	if err := replace(timelineFile(h.timeline()), []byte(past+r.comment())); err != nil {
		return err
	}
	if err := n.assume(leading(r.Token)); err != nil {
		return err
	}
	local := session{address: n.Address}
	defer local.close()
	err = local.ask(ctx, "select from pg_promote(wait => false)")
	if err == nil {
		err = until(ctx, func() (promoted bool, err error) {
			err = local.ask(ctx, "select not pg_is_in_recovery()", &promoted)
			return promoted, err
		})
	}
	if err == nil {
		err = n.lowerLimits(ctx)
	}
	if err != nil {
		// The request may yet take effect, and a hook that has answered must leave nothing that can.
		return errors.Join(err, n.silence(ctx, killed, always))
	}
	return nil
}

// mayLead is false only if no process of the server can write. PostgreSQL removes the file before any does.
func mayLead() bool { return !exists(standbyFile) }

// demote ends a primary of any making. hold runs it twice a second on a standby too, which it leaves alone.
func (n *node) demote(ctx context.Context) error {
	if !mayLead() {
		return nil
	}
	return n.silence(ctx, fast, mayLead)
}
