//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// This file ends a reign that has stopped being of use. A wrong verdict costs a failover, and never a row.

// lead is what the holder does that no hook can: it briefs the promote hook, keeps the marks, and sees that commits go through.
func (n *node) lead(ctx context.Context, self primary, ttl time.Duration) {
	var l ledger
	for range ticks(ctx, tendEvery) {
		var err error
		if l, err = n.consult(ctx); err == nil {
			err = briefing{self.token, l}.save()
		}
		if err == nil {
			break
		}
		n.vitals.complain(ctx, err)
	}
	var duties sync.WaitGroup
	defer duties.Wait()
	duties.Go(func() { n.keepMarks(ctx, self, l) })
	duties.Go(func() { n.probe(ctx, self) })
	for range ticks(ctx, tendEvery) {
		if waited := n.vitals.commitWait(); waited > stallTTLs*ttl && n.othersCouldCommit(ctx) {
			slog.Warn("giving way to the other two", "because", fmt.Sprintf("nothing has committed for %.1f s", waited.Seconds()))
			n.vitals.complain(ctx, n.silence(ctx, killed, mayLead)) // The monitor hook does the rest.
		}
	}
}

// stallTTLs is how many ttls a primary may go without a commit, or without taking a new session.
const stallTTLs = 3

// leads reports whether the server has been promoted under the token.
func (n *node) leads(token uint64) bool { return n.running() && mayLead() && leading(token).isSaved() }

// probe commits a record that belongs to no table, as an application would one that does. That also keeps the marks moving.
func (n *node) probe(ctx context.Context, self primary) {
	local := session{address: n.Address}
	defer local.close()
	defer n.vitals.endProbe(0)
	for range ticks(ctx, tendEvery) {
		_ = until(ctx, func() (bool, error) { // Only ctx ends it otherwise.
			if !n.leads(self.token) {
				n.vitals.endProbe(0)
				return false, nil
			}
			return n.tryCommit(ctx, &local), nil
		})
	}
}

// tryCommit counts no time against a server that does not let us in, since that may be serving everybody else.
func (n *node) tryCommit(ctx context.Context, local *session) bool {
	if err := local.connect(ctx); err != nil {
		n.vitals.endProbe(0)
		n.vitals.complain(ctx, refusal(err))
		return false
	}
	n.vitals.beginProbe()
	var end lsn
	err := local.conn.QueryRow(ctx, "select pg_logical_emit_message(true, 'tenure-postgres', '') - '0/0'").Scan(&end)
	if err == nil {
		n.vitals.endProbe(end)
	} else if n.vitals.commitWait() > answerTime {
		n.vitals.complain(ctx, fmt.Errorf("try a commit: %w", err))
	}
	return err == nil
}

// othersCouldCommit is false if waiting would do as well as giving way: when a standby is on its way, or one of the
// others is known to be dead or unfit. That a live one does not answer us says nothing against it.
func (n *node) othersCouldCommit(ctx context.Context) bool {
	var coming int
	if ask(ctx, n.Address, "select count(*) from pg_stat_replication where state = 'catchup'", &coming) != nil || coming > 0 {
		return false
	}
	l, err := n.consult(ctx)
	if err != nil || l.Sole != "" {
		return false
	}
	for _, r := range survey(ctx, n.Peers, n.HTTPOffset) {
		if r.LockedOut || r.Role != unreachable && !r.Whole {
			return false
		}
	}
	return n.tenure.allLive(ctx, n.Peers)
}

// monitor is the hook that returns when the primary has died, has frozen, or would commit alone.
func (n *node) monitor(ctx context.Context, ttl time.Duration) error {
	why := make(chan error, 3)
	go func() { why <- n.awaitDeath() }()
	go func() { why <- n.awaitSilence(ctx, ttl, func(*session) {}) }()
	// Sessions go on working under a postmaster that has frozen. But a new one is also the first thing to be slow on a busy server.
	go func() { why <- n.awaitSilence(ctx, stallTTLs*ttl, (*session).close) }()
	return <-why
}

// awaitDeath polls nothing. The kernel says when the postmaster has died.
func (n *node) awaitDeath() error {
	pid, running := n.postmaster()
	if !running {
		return errNotRunning
	}
	process, err := unix.PidfdOpen(pid, 0)
	if err != nil {
		return err
	}
	if !mayLead() {
		return errors.New("PostgreSQL has been restarted as a standby")
	}
	for {
		if _, err := unix.Poll([]unix.PollFd{{Fd: int32(process), Events: unix.POLLIN}}, -1); err != unix.EINTR {
			return errors.Join(errNotRunning, err)
		}
	}
}

// awaitSilence returns once a question has had no answer within the limit. A refusal, as of a server that is full, is an answer.
func (n *node) awaitSilence(ctx context.Context, limit time.Duration, afterEach func(*session)) error {
	local := session{address: n.Address}
	defer local.close()
	for range ticks(ctx, limit/4) {
		asking, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("PostgreSQL has not answered for %v", limit))
		err := until(asking, func() (bool, error) {
			var quorum string
			if err := local.ask(asking, "select current_setting('synchronous_standby_names')", &quorum); err != nil {
				return isAnswer(err), nil
			}
			return true, checkQuorum(quorum)
		})
		cancel()
		if err != nil {
			return err
		}
		afterEach(&local)
	}
	return ctx.Err()
}
