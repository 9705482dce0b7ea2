//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"time"

	"golang.org/x/sys/unix"
)

// patience is how long a node waits for another to take its part, before it logs why not or does without.
const patience = 10 * time.Second

// A primary is the node that holds the lease, whether or not it has been promoted yet.
type primary struct {
	name, address string
	token         uint64
}

// history waits until the primary has been promoted under its token.
func (p primary) history(ctx context.Context) (h history, why error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	s := session{address: p.address}
	defer s.close()
	_ = until(ctx, func() (bool, error) { // The last attempt's error says more than that time ran out.
		h, why = p.reigning(ctx, &s)
		return why == nil, nil
	})
	return h, why
}

// reigning is the history of a primary that leads under its token now.
func (p primary) reigning(ctx context.Context, s *session) (history, error) {
	var text string
	const query = `select pg_read_file('pg_wal/' || left(pg_walfile_name(pg_current_wal_lsn()), 8) || '.history')
		where not pg_is_in_recovery()`
	if err := s.ask(ctx, query, &text); err != nil {
		return nil, fmt.Errorf("ask %s for its history: %w", p.name, err)
	}
	h, err := parseHistory(text)
	if err == nil && h.last().Token != p.token {
		return nil, fmt.Errorf("%s leads under token %d, not %d", p.name, h.last().Token, p.token)
	}
	return h, err
}

// follow makes this node a standby of p, by the cheapest route that is safe. Its acknowledgements count once it
// connects under p's token, so by then its WAL must be a prefix of p's.
func (n *node) follow(ctx context.Context, p primary) error {
	if last, err := promised(); err != nil || p.token < last {
		return err // Our news of the lease is old.
	}
	if err := noticeCopy(); err != nil {
		return err
	}
	if _, err := knownHistory(); errors.Is(err, errUnknownData) {
		return n.clone(ctx, p, err)
	}
	if following(p).isSaved() && n.running() {
		return n.keepFollowing(ctx, p)
	}
	l, err := n.consult(ctx)
	if err != nil {
		return err
	}
	ours, at, err := n.seal(ctx, p, l)
	if err != nil {
		return err
	}
	if err := n.tenure.confirm(ctx, p.token); err != nil {
		return err
	}
	theirs, err := p.history(ctx)
	if err != nil {
		return err
	}
	switch route := ours.routeTo(theirs, at.End); {
	case at.Reign == 0 && exists(doubtFile):
		return n.clone(ctx, p, errors.New("no token says whose WAL this node has"))
	case route == byCloning:
		return n.clone(ctx, p, fmt.Errorf("the primary's history does not have the reign of token %d", at.Reign))
	case route == byRewinding:
		return n.rewind(ctx, p, ours, theirs)
	}
	if err := n.assume(following(p)); err != nil {
		return err
	}
	slog.Info("following", "primary", p.name, "token", p.token)
	return nil
}

// keepFollowing clones a standby for which the primary has not kept enough WAL, and clears one that has caught up.
func (n *node) keepFollowing(ctx context.Context, p primary) error {
	if exists(doubtFile) {
		if err := n.catchUp(ctx, p); err != nil {
			return err
		}
	}
	if stale, err := n.limitsAreStale(ctx); err != nil {
		return err
	} else if stale {
		slog.Info("restarting, to take up the primary's limits")
		return n.halt(ctx, fast)
	}
	var replayed lsn
	const starved = `select pg_last_wal_replay_lsn() - '0/0' from pg_stat_activity
		where backend_type = 'startup' and wait_event = 'RecoveryRetrieveRetryInterval'`
	if ask(ctx, n.Address, starved, &replayed) != nil {
		return nil // It is streaming, replaying or starting.
	}
	err := p.hasWAL(ctx, replayed)
	if errors.Is(err, errWALGone) {
		return n.clone(ctx, p, err)
	}
	return err
}

// catchUp ends the doubt about a standby once it has all that p has now, and so all that it ever acknowledged and
// that matters. It gives up for now if replay stops short of that.
func (n *node) catchUp(ctx context.Context, p primary) error {
	var goal, replayed lsn
	if err := ask(ctx, p.address, "select pg_current_wal_flush_lsn() - '0/0'", &goal); err != nil {
		return err
	}
	if err := p.stillReigns(ctx); err != nil {
		return err
	}
	for range ticks(ctx, tendEvery/5) {
		before := replayed
		if err := ask(ctx, n.Address, "select pg_last_wal_replay_lsn() - '0/0'", &replayed); err != nil || replayed == before {
			return err
		}
		if replayed >= goal {
			slog.Info("caught up", "primary", p.name, "token", p.token)
			return clearDoubt()
		}
	}
	return ctx.Err()
}

var errWALGone = errors.New("the primary no longer has the WAL")

// hasWAL fails with errWALGone if a standby could not stream from there.
func (p primary) hasWAL(ctx context.Context, from lsn) error {
	var kept bool
	// A segment's name is its timeline, in eight digits, and then its number.
	err := ask(ctx, p.address, fmt.Sprintf(`select min(substr(name, 9)) <= substr(pg_walfile_name('0/1'::pg_lsn + %d), 9)
		from pg_ls_waldir() where name ~ '^[0-9A-F]{24}$'`, from), &kept)
	if err == nil && !kept {
		return fmt.Errorf("%w from %v", errWALGone, from)
	}
	return err
}

// rewind takes back the WAL that this node has and p lacks, none of which was committed.
func (n *node) rewind(ctx context.Context, p primary, ours, theirs history) error {
	if err := checkDoubt(); err != nil {
		return n.clone(ctx, p, err) // What it has beyond p may have been committed, under an earlier charter.
	}
	fork := theirs[len(ours)].Start
	if err := p.hasWAL(ctx, fork); errors.Is(err, errWALGone) {
		return n.clone(ctx, p, err)
	}
	if !n.thirdFollows(ctx, p) {
		return n.clone(ctx, p, errors.New("a rewind could leave only one node whole"))
	}
	slog.Info("rewinding", "primary", p.name, "token", p.token)
	// pg_rewind takes each side's timeline from its last checkpoint, and does nothing if they are the same.
	local := session{address: n.Address}
	defer local.close()
	if timeline, err := local.checkpoint(ctx); err != nil {
		return err
	} else if timeline != ours.timeline() {
		return n.clone(ctx, p, fmt.Errorf("timeline %d has no checkpoint", ours.timeline()))
	}
	source := session{address: p.address}
	defer source.close()
	if _, err := source.checkpoint(ctx); err != nil {
		return err
	}
	if err := n.halt(ctx, fast); err != nil {
		return err
	}

	if err := replace(rewindingFile, nil); err != nil {
		return err
	}
	if _, err := n.tool(ctx, "pg_rewind", "--target-pgdata", dataDir, "--source-server", conninfo(p.address)); err != nil {
		return err
	}
	// The history is copied with everything else, unless pg_rewind has seen nothing to do.
	if h, err := loadHistory(); err != nil || !slices.Equal(h, theirs) {
		return errors.Join(err, fmt.Errorf("pg_rewind has left the history %v, and the primary's is %v", h, theirs))
	}
	if err := p.stillReigns(ctx); err != nil {
		return err
	}
	slog.Info("following", "primary", p.name, "token", p.token)
	if err := n.start(ctx, following(p)); err != nil {
		return err
	}
	// The data is whole only when recovery has passed the end of the copying, with WAL that only p may have.
	err := until(ctx, func() (bool, error) {
		if !n.running() {
			return false, errNotRunning
		}
		if local.ask(ctx, "select") == nil {
			return true, nil
		}
		if err := p.hasWAL(ctx, fork); errors.Is(err, errWALGone) {
			return false, err
		}
		return false, nil
	})
	if err != nil {
		return err
	}
	return remove(rewindingFile)
}

// thirdFollows reports whether the node that is neither we nor p is a standby of p, or soon becomes one. Only then
// may we rewind. A rewind that is cut short is mended by cloning a primary, and it takes two whole nodes to make one.
func (n *node) thirdFollows(ctx context.Context, p primary) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	const query = "select pg_read_file('../" + roleFile + "') where " + isWhole
	return until(ctx, func() (bool, error) {
		return slices.ContainsFunc(n.Peers, func(peer string) bool {
			var theirs string
			return ask(ctx, peer, query, &theirs) == nil && role(theirs) == following(p)
		}), nil
	}) == nil
}

// clone copies p afresh. The old data is kept until the new is whole and known to be of p's reign, and is then
// set aside until the next clone, in case somebody wants rows that were never committed.
//
// The node will vouch for the copy, so that must have every commit that the node has ever acknowledged.
func (n *node) clone(ctx context.Context, p primary, why error) error {
	// So p must not have been deposed.
	if err := n.tenure.confirm(ctx, p.token); err != nil {
		return err
	}
	if _, err := p.history(ctx); err != nil {
		return err
	}
	slog.Warn("cloning", "primary", p.name, "token", p.token, "because", why)
	n.cloning.Store(true)
	defer n.cloning.Store(false)
	// And the node must have sent its last acknowledgement before the copying begins.
	if err := sealed.save(); err != nil {
		return err
	}
	if err := n.halt(ctx, killed); err != nil {
		return err
	}
	if exists(doubtFile) && exists(dataDir) {
		if err := setAside(); err != nil {
			return err
		}
	}
	if err := os.RemoveAll(spareDir); err != nil {
		return err
	}
	if _, err := n.tool(ctx, "pg_basebackup", "--dbname", conninfo(p.address), "--pgdata", spareDir, "--checkpoint", "fast", "--no-manifest"); err != nil {
		return err
	}
	if err := p.stillReigns(ctx); err != nil {
		return err
	}
	var swap uint
	if exists(dataDir) {
		swap = unix.RENAME_EXCHANGE
	}
	if err := unix.Renameat2(unix.AT_FDCWD, spareDir, unix.AT_FDCWD, dataDir, swap); err != nil {
		return fmt.Errorf("put the copy in place: %w", err)
	}
	if err := syncPath("."); err != nil {
		return err
	}
	if err := errors.Join(clearDoubt(), remove(rewindingFile)); err != nil {
		return err
	}
	return n.follow(ctx, p)
}

// stillReigns checks a copy that has just been made of p. A node leads only once under a token, so if p led before
// the copying and leads still, all of the copy is of p's reign.
func (p primary) stillReigns(ctx context.Context) error {
	s := session{address: p.address}
	defer s.close()
	_, err := p.reigning(ctx, &s)
	return err
}
