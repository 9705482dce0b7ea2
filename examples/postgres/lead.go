//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
)

// These are the hooks of `tenure hold`.

var errNotStandby = errors.New("PostgreSQL is not running as a standby")

// hint is for Tenure's choice: the more reigns first, and then the more WAL. It fails on a node that is not fit to lead.
func (n *node) hint(ctx context.Context) (uint64, error) {
	h, err := knownHistory()
	if err != nil {
		return 0, err
	}
	var end lsn
	var quorum string
	const query = `select greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0',
		current_setting('synchronous_standby_names') where pg_is_in_recovery()`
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
func (n *node) promote(ctx context.Context, token uint64) error {
	promises := n.gatherPromises(ctx, token)
	// A move has no canvass, and the shard must not wait for a node that would have declined one.
	if _, err := n.hint(ctx); err != nil {
		return err
	}
	// We seal last. If the old primary still runs, whoever seals first falls behind.
	var theirs []position
	select {
	case p := <-promises:
		theirs = append(theirs, p)
	case <-ctx.Done():
		return ctx.Err()
	}
	return exclusively(ctx, func() error {
		if last, err := promised(); err != nil {
			return err
		} else if token <= last {
			return fmt.Errorf("token %d is spent: this node has sealed for %d", token, last)
		}
		h, ours, err := n.seal(ctx, primary{address: n.Address, token: token})
		if err != nil {
			return err
		}
		if len(promises) > 0 {
			theirs = append(theirs, <-promises)
		}
		if !slices.ContainsFunc(theirs, ours.covers) {
			return fmt.Errorf("a peer may have commits that this node lacks: it is at %+v, and they at %+v", ours, theirs)
		}
		return n.beginReign(ctx, h, reign{Token: token, Start: ours.End})
	})
}

// gatherPromises yields each peer's position once it has sealed for the token.
func (n *node) gatherPromises(ctx context.Context, token uint64) <-chan position {
	promises := make(chan position, len(n.Peers))
	for _, address := range n.Peers {
		go func() {
			peer := session{address: address}
			defer peer.close()
			var p promise
			err := until(ctx, func() (bool, error) {
				var text string
				err := peer.ask(ctx, "select pg_read_file('../"+promiseFile+"', 0, 1024, true)", &text)
				if err != nil || json.Unmarshal([]byte(text), &p) != nil {
					return false, nil
				}
				return p.Token == token && p.To == n.Address, nil
			})
			if err == nil {
				promises <- p.position
			}
		}()
	}
	return promises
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
	if err != nil {
		// The request may yet take effect, and a hook that has answered must leave nothing that can.
		return errors.Join(err, n.silence(ctx, killed, always))
	}
	return nil
}

// check fails if the primary does not answer, or commits alone. That it has died is for monitor to say.
func (n *node) check(ctx context.Context) error {
	var quorum string
	if err := ask(ctx, n.Address, "select current_setting('synchronous_standby_names') where not pg_is_in_recovery()", &quorum); err != nil {
		return err
	}
	return checkQuorum(quorum)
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
