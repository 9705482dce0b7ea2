//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// These are the hooks of `tenure hold`.

var errNotStandby = errors.New("PostgreSQL is not running as a standby")

// hint is for Tenure's choice: the more reigns first, and then the more WAL. It fails on a node that is not fit to lead.
func (n *node) hint(ctx context.Context) (uint64, error) {
	h, err := n.knownHistory()
	if err != nil {
		return 0, err
	}
	var end lsn
	const query = "select greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0' where pg_is_in_recovery()"
	asking, cancel := context.WithTimeout(ctx, hintTime)
	defer cancel()
	if why := ask(asking, n.Address, query, &end); why != nil {
		if end, err = n.muteHint(ctx, why); err != nil {
			return 0, errors.Join(why, err)
		}
	}
	if last, _ := promised(); last.Forked { // However long its WAL is, another's has the commits. A promotion reports any error.
		return 0, nil
	}
	return hintAt(h, end), nil
}

// primaryHint is for planned work, after which Tenure chooses no node that is behind it. So it leaves out WAL that no standby has,
// which holds no confirmed commit.
func (n *node) primaryHint(ctx context.Context) (uint64, error) {
	h, err := n.knownHistory()
	if err != nil {
		return 0, err
	}
	var end lsn
	asking, cancel := context.WithTimeout(ctx, hintTime)
	defer cancel()
	if err := ask(asking, n.Address, "select max(flush_lsn) - '0/0' from pg_stat_replication", &end); err != nil {
		return 0, err
	}
	return hintAt(h, end), nil
}

func hintAt(h history, end lsn) uint64 {
	const lsnBits = 50 // A pebibyte of WAL.
	return uint64(len(h.reached(end)))<<lsnBits + uint64(end)
}

// hintTime leaves most of the position hook's second for doing without the server.
const hintTime = 400 * time.Millisecond

// muteHint is for a standby that has failed to answer. It fails unless a promotion would cure that.
func (n *node) muteHint(ctx context.Context, why error) (lsn, error) {
	var refusal *pgconn.PgError
	if errors.As(why, &refusal) && refusal.Code != cannotConnectNow && !isFull(why) || mayLead() || !greets(ctx, n.Address) {
		return 0, errNotStandby
	}
	return n.replayed()
}

func (n *node) printPosition(ctx context.Context) error {
	if givingWay() {
		return errGivingWay
	}
	find := n.hint
	if os.Getenv("TENURE_TOKEN") != "" {
		find = n.primaryHint
	}
	hint, err := find(ctx)
	if err == nil {
		_, err = fmt.Println(hint)
	}
	return err
}

// promote makes a primary of this node once the promises for the token suffice. If they will not, it fails, hold
// releases the lease, and the canvass is run again.
func (n *node) promote(ctx context.Context, token uint64) error {
	promises := n.gatherPromises(ctx, token)
	// A move has no canvass, and the shard must not wait for a node that would have declined one.
	if _, err := n.hint(ctx); err != nil {
		return err
	}
	if !n.reachesAPeer(ctx) {
		return errors.New("neither of the other two can be reached, and they may do without this one")
	}
	// We seal last. If the old primary still runs, whoever seals first falls behind.
	first, err := n.firstPromise(ctx, promises, patience)
	if err != nil {
		return err
	}
	return exclusively(ctx, func() error {
		last, err := promised()
		if err != nil {
			return err
		}
		if token <= last.Token {
			return fmt.Errorf("token %d is spent: this node has sealed for %d", token, last.Token)
		}
		sealing, stop := whileNeeded(ctx, first, promises, patience)
		h, ours, err := n.seal(sealing, primary{address: n.Address, token: token})
		stop()
		if err != nil {
			return err
		}
		var theirs []promise
		hear := func(p promise) {
			ours.Forked = ours.Forked || missesMark(h, ours.End, p.Mark)
			p.contradicted = contradicts(h, ours.End, p.position)
			theirs = append(theirs, p)
		}
		hear(first)
		for !ours.suffices(theirs) {
			if len(promises) == 0 && slices.ContainsFunc(theirs, func(p promise) bool { return !ours.outranks(p) }) {
				refusal := fmt.Errorf("a peer may have commits that this node lacks: it is at %+v, and they at %+v", ours.position, theirs)
				// If a peer's mark has shown a fork, the next hint must say so. Tenure passes over no replica that claims to be the furthest.
				return errors.Join(refusal, save(promiseFile, ours))
			}
			select {
			case p := <-promises:
				hear(p)
			case <-time.After(patience / 2):
				if !ours.covers(theirs[0].Mark) {
					return errShortOfMark
				}
				return errors.New("the third node has not promised. " + doubtAdvice)
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		// It has every commit, and is about to lead under the latest token.
		if err := remove(doubtFile); err != nil {
			return err
		}
		return n.beginReign(ctx, h, reign{Token: token, Start: ours.End})
	})
}

var errNotNeeded = errors.New("this node is slow to seal, as when its replay is stuck, and the other two have sealed and can do without it")

// whileNeeded is for the holder's own seal. It ends after the limit, but only once the promises of the other two would
// promote one of them. It leaves the second in the channel.
func whileNeeded(ctx context.Context, first promise, promises chan promise, limit time.Duration) (_ context.Context, stop func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	var watching sync.WaitGroup
	watching.Go(func() {
		select {
		case <-time.After(limit):
		case <-ctx.Done():
			return
		}
		select {
		case second := <-promises:
			promises <- second // It has room for both.
			if first.suffices([]promise{second}) || second.suffices([]promise{first}) {
				cancel(errNotNeeded)
			}
		case <-ctx.Done():
		}
	})
	return ctx, func() { cancel(nil); watching.Wait() }
}

// reachesAPeer tells a node that is cut off from one whose peers are starting or replaying, for which it must wait far longer.
func (n *node) reachesAPeer(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	failures := make(chan error, len(n.Peers))
	for _, peer := range n.Peers {
		go func() { failures <- until(ctx, func() (bool, error) { return reaches(ctx, peer), nil }) }()
	}
	return <-failures == nil // None fails before the time is up.
}

// reaches reports whether a machine answers, if only that it has no server yet.
func reaches(ctx context.Context, address string) bool {
	conn, err := dial(ctx, address)
	if err == nil {
		conn.Close()
	}
	return err == nil || errors.Is(err, syscall.ECONNREFUSED)
}

var errShutOut = errors.New("both of the other two refuse this node's connections or its login, and they may do without it")

// firstPromise waits for as long as a peer may be replaying. A firewall that rejects answers as a machine does whose server has yet to
// start, so only time tells the two apart: it fails once both peers have turned us away for the whole of the limit.
func (n *node) firstPromise(ctx context.Context, promises <-chan promise, limit time.Duration) (promise, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	welcomes := make(chan struct{})
	for _, peer := range n.Peers {
		go func() {
			for {
				select {
				case <-time.After(limit / 10): // Most promotions are over by then.
				case <-ctx.Done():
					return
				}
				if !turnsAway(ctx, peer) {
					select {
					case welcomes <- struct{}{}:
					case <-ctx.Done():
					}
				}
			}
		}()
	}
	for {
		select {
		case p := <-promises:
			return p, nil
		case <-welcomes:
		case <-time.After(limit):
			return promise{}, errShutOut
		case <-ctx.Done():
			return promise{}, ctx.Err()
		}
	}
}

// turnsAway reports whether a peer takes no connection of ours, or rejects our login. One that is starting or mute does neither.
func turnsAway(ctx context.Context, address string) bool {
	conn, err := dial(ctx, address)
	if err != nil {
		return true
	}
	conn.Close()
	const invalidAuthorization = "28" // A class of errors.
	var refusal *pgconn.PgError
	return errors.As(ask(ctx, address, "select"), &refusal) && strings.HasPrefix(refusal.Code, invalidAuthorization)
}

// gatherPromises yields each peer's promise once it has sealed for the token.
func (n *node) gatherPromises(ctx context.Context, token uint64) chan promise {
	promises := make(chan promise, len(n.Peers))
	for _, address := range n.Peers {
		go func() {
			peer := session{address: address}
			defer peer.close()
			var p promise
			err := until(ctx, func() (bool, error) {
				p = promise{}
				var text string
				err := peer.ask(ctx, "select pg_read_file('../"+promiseFile+"', 0, 1024, true)", &text)
				if err != nil && !errors.Is(err, syscall.ECONNREFUSED) {
					text, err = n.announced(ctx, address)
				}
				if err != nil || json.Unmarshal([]byte(text), &p) != nil {
					return false, nil
				}
				return p.Token == token && p.To == n.Address, nil
			})
			if err == nil {
				promises <- p
			}
		}()
	}
	return promises
}

func (n *node) beginReign(ctx context.Context, h history, r reign) error {
	if err := n.closeGate(ctx, leading(r.Token)); err != nil {
		return errors.Join(err, n.assume(sealed))
	}
	if err := save(ledFile, r.Token); err != nil {
		return err
	}
	past, err := latestTimeline()
	if err != nil {
		return err
	}
	if err := replace(timelineFile(h.timeline()), []byte(past+r.comment())); err != nil {
		return err
	}
	err = n.endRecovery(ctx)
	if err == nil {
		err = n.lowerLimits(ctx)
	}
	if err != nil {
		// The request may yet take effect, and a hook that has answered must leave nothing that can.
		return errors.Join(err, n.silence(ctx, killed, always))
	}
	return nil
}

// endRecovery asks as pg_ctl does, and again until it is heard, since a postmaster that is starting removes the file.
func (n *node) endRecovery(ctx context.Context) error {
	defer os.Remove(promoteFile) // It is PostgreSQL's to remove, unless we have written it once too often.
	local := session{address: n.Address}
	defer local.close()
	return until(ctx, func() (bool, error) {
		pid, running := n.postmaster()
		switch {
		case !running:
			return false, errNotRunning
		case mayLead():
			return local.ask(ctx, "select where not pg_is_in_recovery()") == nil, nil
		}
		return false, errors.Join(os.WriteFile(promoteFile, nil, 0o600), syscall.Kill(pid, syscall.SIGUSR1))
	})
}

// monitor returns when the primary or hold has died, or the primary has lost WAL. It lets applications in, but only once it has set the fuse and the deadline.
// It is also the stand-in, which so runs for exactly as long as the primary may answer.
func (n *node) monitor(ctx context.Context, tenure coordinator, token uint64) error {
	pid, running := n.postmaster()
	if !running {
		return errNotRunning
	}
	if !mayLead() {
		return errors.New("PostgreSQL has been restarted as a standby")
	}
	deadlines := os.NewFile(deadlinesFD, "deadlines")
	fuse, err := newFuse()
	if err != nil {
		return err
	}
	lease, err := deadlineOf(pid)
	if err != nil {
		return err
	}
	if err := errors.Join(shutDownWithUs(pid), fuse.reset(deadlines, lease)); err != nil {
		return err
	}
	why := make(chan error, 4)
	go func() { why <- awaitDeath(pid) }()
	go func() {
		if err := n.keepStandingIn(ctx, tenure, token, pid); err != nil {
			why <- err
		}
	}()
	go func() {
		err := fuse.reset(deadlines, lease)
		for err == nil {
			err = fuse.reset(deadlines, lease)
		}
		why <- err
	}()
	go func() {
		if err := n.openGate(ctx, token); err != nil {
			why <- err
		}
	}()
	return <-why
}

// check fails if the primary does not answer. That it has died is for monitor to say.
func (n *node) check(ctx context.Context) error {
	err := ask(ctx, n.Address, "select where not pg_is_in_recovery()")
	if isFull(err) && mayLead() { // That is an answer, and its successor would be as full. watchCommits sees whether it commits.
		return nil
	}
	return err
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
