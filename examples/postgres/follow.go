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

	"github.com/jackc/pgx/v5"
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
	if err := s.ask(ctx, "select pg_read_file('reigns') where not pg_is_in_recovery()", &text); err != nil {
		return nil, fmt.Errorf("ask %s for its history: %w", p.name, err)
	}
	h, err := parseHistory([]byte(text))
	if err == nil && h.last().Token != p.token {
		return nil, fmt.Errorf("%s leads under token %d, not %d", p.name, h.last().Token, p.token)
	}
	return h, err
}

// follow makes this node a standby of p, by the cheapest route that is safe. Its acknowledgements count once it
// connects under p's token, so by then its WAL must be a prefix of p's, and its history p's own.
func (n *node) follow(ctx context.Context, p primary) error {
	if last, err := promised(); err != nil || p.token < last {
		return err // Our news of the lease is old.
	}
	if _, err := knownHistory(); errors.Is(err, errUnknownData) {
		return n.clone(ctx, p, err)
	}
	if following(p).isSaved() {
		return n.keepFollowing(ctx, p)
	}
	ours, at, err := n.seal(ctx, p.token)
	if err != nil {
		return err
	}
	theirs, err := p.history(ctx)
	if err != nil {
		return err
	}
	switch ours.routeTo(theirs, at.End) {
	case byCloning:
		return n.clone(ctx, p, fmt.Errorf("the reign of token %d came to nothing, and its timeline has been used again", at.Reign))
	case byRewinding:
		return n.rewind(ctx, p, ours)
	}
	if err := save(historyFile, theirs); err != nil {
		return err
	}
	if err := n.assume(following(p)); err != nil {
		return err
	}
	slog.Info("following", "primary", p.name, "token", p.token)
	return nil
}

// keepFollowing restarts a standby that has died, and clones one for which the primary has not kept enough WAL.
func (n *node) keepFollowing(ctx context.Context, p primary) error {
	if err := n.start(ctx); err != nil {
		return err
	}
	var replayed string
	const starved = `select pg_last_wal_replay_lsn()::text from pg_stat_activity
		where backend_type = 'startup' and wait_event = 'RecoveryRetrieveRetryInterval'`
	if ask(ctx, n.Address, starved, &replayed) != nil {
		return nil // It is streaming, replaying or starting.
	}
	// A segment's name is its timeline, in eight digits, and then its number.
	err := ask(ctx, p.address, fmt.Sprintf(`select from pg_ls_waldir() where name ~ '^[0-9A-F]{24}$'
		having min(substr(name, 9)) > substr(pg_walfile_name('%s'::pg_lsn + 1), 9)`, replayed))
	if errors.Is(err, pgx.ErrNoRows) {
		return nil
	} else if err != nil {
		return err
	}
	return n.clone(ctx, p, fmt.Errorf("the primary no longer has the WAL from %s", replayed))
}

// rewind takes back the WAL that this node has and p lacks, none of which was committed.
func (n *node) rewind(ctx context.Context, p primary, ours history) error {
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
	if err := n.tool(ctx, "pg_rewind", "--target-pgdata", dataDir, "--source-server", conninfo(p.address)); err != nil {
		return err
	}
	// The history is copied with everything else, unless pg_rewind has seen nothing to do.
	if err := p.isSourceOf(ctx, historyFile); err != nil {
		return err
	}
	if err := n.startFollowing(ctx, p); err != nil {
		return err
	}
	// The data is whole only when recovery has passed the end of the copying, with WAL that only p may have.
	err := until(ctx, func() (bool, error) {
		if !n.running() {
			return false, errNotRunning
		}
		return local.ask(ctx, "select") == nil, nil
	})
	if err != nil {
		return err
	}
	return endRewinding()
}

// thirdFollows reports whether the node that is neither we nor p is a standby of p, or soon becomes one. Only then
// may we rewind. A rewind that is cut short is mended by cloning a primary, and it takes two whole nodes to make one.
func (n *node) thirdFollows(ctx context.Context, p primary) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	const query = "select pg_read_file('../" + roleFile + "') where pg_read_file('../" + rewindingFile + "', 0, 0, true) is null"
	return until(ctx, func() (bool, error) {
		return slices.ContainsFunc(n.Peers, func(peer string) bool {
			var theirs string
			return ask(ctx, peer, query, &theirs) == nil && role(theirs) == following(p)
		}), nil
	}) == nil
}

func endRewinding() error {
	if err := os.RemoveAll(rewindingFile); err != nil {
		return err
	}
	return syncPath(".")
}

// clone copies p afresh. The old data serves until the new is whole and known to be of p's reign, and is then
// set aside until the next clone, in case somebody wants rows that were never committed.
func (n *node) clone(ctx context.Context, p primary, why error) error {
	if _, err := p.history(ctx); err != nil {
		return err
	}
	slog.Warn("cloning", "primary", p.name, "token", p.token, "because", why)
	if err := os.RemoveAll(spareDir); err != nil {
		return err
	}
	if err := n.tool(ctx, "pg_basebackup", "--dbname", conninfo(p.address), "--pgdata", spareDir, "--checkpoint", "fast", "--no-manifest"); err != nil {
		return err
	}
	if err := p.isSourceOf(ctx, spareDir+"/reigns"); err != nil {
		return err
	}
	if err := n.halt(ctx, killed); err != nil {
		return err
	}
	// The copy must never be started as a standby of an earlier primary.
	if err := sealed.save(); err != nil {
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
	if err := endRewinding(); err != nil {
		return err
	}
	return n.follow(ctx, p)
}

// isSourceOf checks a copy that has just been made of p. A node leads only once under a token, so if the copy
// has p's history, and p leads still, all of it is of p's reign.
func (p primary) isSourceOf(ctx context.Context, copiedHistory string) error {
	text, err := os.ReadFile(copiedHistory)
	if err != nil {
		return err
	}
	if h, err := parseHistory(text); err != nil || h.last().Token != p.token {
		return fmt.Errorf("the copy's history is %s, which does not end with token %d", text, p.token)
	}
	s := session{address: p.address}
	defer s.close()
	_, err = p.reigning(ctx, &s)
	return err
}

func (n *node) startFollowing(ctx context.Context, p primary) error {
	if err := following(p).save(); err != nil {
		return err
	}
	slog.Info("following", "primary", p.name, "token", p.token)
	return n.start(ctx)
}
