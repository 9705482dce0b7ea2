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

// An upstream is what a standby needs to know of a primary that has been promoted.
type upstream struct {
	history
	standbys alias
}

// promoted waits until the primary has been, under its token.
func (p primary) promoted(ctx context.Context) (u upstream, why error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	s := session{address: p.address}
	defer s.close()
	_ = until(ctx, func() (bool, error) { // The last attempt's error says more than that time ran out.
		u, why = p.reigning(ctx, &s)
		return why == nil, nil
	})
	return u, why
}

// reigning fails unless the primary leads under its token now. It asks one question, so that the alias is of that reign.
func (p primary) reigning(ctx context.Context, s *session) (upstream, error) {
	var text, quorum string
	const query = `select pg_read_file('pg_wal/' || left(pg_walfile_name(pg_current_wal_lsn()), 8) || '.history'),
		current_setting('synchronous_standby_names') where not pg_is_in_recovery()`
	if err := s.ask(ctx, query, &text, &quorum); err != nil {
		return upstream{}, fmt.Errorf("ask %s for its history: %w", p.name, err)
	}
	h, err := parseHistory(text)
	switch {
	case err != nil:
		return upstream{}, err
	case h.last().Token != p.token:
		return upstream{}, fmt.Errorf("%s leads under token %d, not %d", p.name, h.last().Token, p.token)
	case aliasIn(quorum) == "":
		return upstream{}, fmt.Errorf("%s was started by hand: its synchronous_standby_names is %q", p.name, quorum)
	}
	return upstream{h, aliasIn(quorum)}, nil
}

// follow makes this node a standby of p, by the cheapest route that is safe. Its acknowledgements count once it
// connects under p's alias, so by then its WAL must be a prefix of p's.
func (n *node) follow(ctx context.Context, p primary) error {
	if last, err := promised(); err != nil || p.token < last.Token {
		return err // Our news of the lease is old.
	}
	if err := errors.Join(n.undoRewind(ctx), n.attest(ctx)); err != nil {
		return err
	}
	if _, err := n.knownHistory(); errors.Is(err, errDamaged) {
		return n.abstainAndClone(ctx, p)
	} else if errors.Is(err, errUnknownData) {
		return n.clone(ctx, p, err)
	}
	if n.falseStarts.Load() >= maxFalseStarts && !n.running() {
		return n.cloneOnce(ctx, p)
	}
	if exists(forkedFile) {
		return n.clone(ctx, p, errDeadBranch)
	}
	if savedRole().follows(p) {
		return n.keepFollowing(ctx, p)
	}
	ours, at, err := n.seal(ctx, p)
	if err != nil {
		return err
	}
	theirs, err := n.awaitReign(ctx, p, at)
	if err != nil {
		return err
	}
	if at.InDoubt {
		if err := n.confirm(ctx, p); err != nil {
			return err
		}
	}
	if at.InDoubt && len(ours) < len(theirs.history) {
		// A stream would mend a hole, and recovery would then go on into records that the next reign lacks.
		if hole, err := goesOnAfter(ours, at.End); hole || isDamage(err) {
			return n.clone(ctx, p, errors.New("its WAL goes on after a bad record"))
		} else if err != nil {
			return err
		}
	}
	if mayNeedBlanked(ours, theirs.history, at.End) {
		return n.clone(ctx, p, errAheadOfWAL)
	}
	switch ours.routeTo(theirs.history, at.End) {
	case byCloning:
		return n.clone(ctx, p, fmt.Errorf("the reign of token %d came to nothing, and its timeline has been used again", at.Reign))
	case byRewinding:
		return n.rewind(ctx, p, ours, theirs)
	}
	// It will be sent rows of an earlier reign, which are not safe until this one has a record on two nodes.
	if at.End < theirs.last().Start && at.Mark.Reign != p.token {
		if err := n.closeGateToFollow(ctx); err != nil {
			return err
		}
	}
	return n.startFollowing(ctx, p, theirs.standbys)
}

// awaitReign returns when p has been promoted. Until then it may need our promise, which a server that was mute cannot show it.
func (n *node) awaitReign(ctx context.Context, p primary, word promise) (upstream, error) {
	if !n.running() {
		stop, err := n.announce(ctx, word)
		if err != nil {
			return upstream{}, err
		}
		defer stop()
	}
	return p.promoted(ctx)
}

func (n *node) startFollowing(ctx context.Context, p primary, as alias) error {
	if err := n.start(ctx); err != nil {
		return err
	}
	if err := n.assume(following(p, n.spell(as))); err != nil {
		return err
	}
	slog.Info("following", "primary", p.name, "token", p.token)
	soon, cancel := context.WithTimeout(ctx, tendEvery)
	defer cancel()
	_ = until(soon, func() (bool, error) { return n.admitReaders(p) }) // keepFollowing goes on trying.
	return n.catchUp(ctx, p)
}

// keepFollowing restarts a standby that has died or needs higher limits, and clones one for which the primary has not kept enough WAL.
func (n *node) keepFollowing(ctx context.Context, p primary) error {
	if err := n.start(ctx); err != nil {
		return err
	}
	if _, err := n.admitReaders(p); err != nil {
		return err
	}
	var replayed lsn
	const starved = `select pg_last_wal_replay_lsn() - '0/0' from pg_stat_activity
		where backend_type = 'startup' and wait_event = 'RecoveryRetrieveRetryInterval'`
	local := session{address: n.Address}
	defer local.close()
	err := local.ask(ctx, starved, &replayed)
	if errors.Is(err, pgx.ErrNoRows) && n.isOutgrown(ctx, &local) {
		slog.Info("restarting, with the primary's limits")
		return n.restart(ctx, "")
	}
	if err != nil && !errors.Is(err, pgx.ErrNoRows) {
		replayed, err = n.replayed() // It may be mute for want of WAL.
	}
	if err != nil {
		return n.catchUp(ctx, p) // It is streaming, replaying or starting.
	}
	err = p.hasWAL(ctx, replayed)
	if errors.Is(err, errWALGone) {
		return n.clone(ctx, p, err)
	}
	return err
}

var errWALGone = errors.New("the primary no longer has the WAL")

// hasWAL fails with errWALGone if a standby could not stream from there.
func (p primary) hasWAL(ctx context.Context, from lsn) error {
	s := session{address: p.address}
	defer s.close()
	theirs, err := p.reigning(ctx, &s)
	if err != nil {
		return err
	}
	h := theirs.history
	// A segment's name is its timeline, in eight digits, and then its number.
	segment := func(at lsn) string { return fmt.Sprintf("substr(pg_walfile_name('0/1'::pg_lsn + %d), 9)", at) }
	query := "select min(substr(name, 9)) <= " + segment(from)
	// It also needs the first segment of each timeline that it has yet to reach. With an archive, PostgreSQL renames
	// that to .partial if the next promotion falls within it.
	for i := len(h.reached(from)); i < len(h); i++ {
		query += fmt.Sprintf(" and bool_or(name = '%08X' || %s)", i+1, segment(h[i].Start))
	}
	var kept bool
	err = s.ask(ctx, query+" from pg_ls_waldir() where name ~ '^[0-9A-F]{24}$'", &kept)
	if err == nil && !kept {
		return fmt.Errorf("%w from %X/%X", errWALGone, from>>32, uint32(from))
	}
	return err
}

// rewind takes back the WAL that this node has and p lacks, none of which was committed.
func (n *node) rewind(ctx context.Context, p primary, ours history, theirs upstream) error {
	fork := theirs.history[len(ours)].Start
	if err := p.hasWAL(ctx, fork); errors.Is(err, errWALGone) {
		return n.clone(ctx, p, err)
	}
	slog.Info("rewinding", "primary", p.name, "token", p.token)
	// pg_rewind takes each side's timeline from its last checkpoint, and does nothing if they are the same.
	local := session{address: n.Address}
	defer local.close()
	if err := n.start(ctx); err != nil {
		return err
	}
	waking, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if until(waking, func() (bool, error) { return local.ask(waking, "select") == nil, nil }) != nil {
		return n.clone(ctx, p, errors.New("its server is mute, and so cannot be readied for a rewind"))
	}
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
	if err := n.haltWithin(ctx, patience); err != nil {
		return err
	}
	if err := n.rewindInPlace(ctx, p, theirs.history, fork); err != nil {
		if err := n.undoRewind(ctx); err != nil {
			return err
		}
		return n.clone(ctx, p, err)
	}
	return n.startFollowing(ctx, p, theirs.standbys)
}

// rewindInPlace is for a server that is not running. pg_rewind destroys the data before it mends it, and only p can
// finish the mending. So a copy is made first, with which the node can still promise if p is lost meanwhile.
func (n *node) rewindInPlace(ctx context.Context, p primary, theirs history, fork lsn) error {
	if err := n.clearSpare(ctx); err != nil {
		return err
	}
	if err := copyToSpare(ctx); err != nil {
		return err
	}
	if err := n.tool(ctx, "initdb", "--sync-only", spareDir); err != nil {
		return err
	}
	if err := n.claim(spareDir); err != nil {
		return err
	}
	if err := replace(rewindingFile, []byte(identity(spareDir))); err != nil {
		return err
	}
	// A copy of the data alone must say that it is in pieces too. pg_rewind would remove a plain file, and passes over a pipe.
	if err := errors.Join(unix.Mkfifo(piecesFile, 0o600), syncPath(dataDir)); err != nil {
		return err
	}
	if err := n.tool(ctx, "pg_rewind", "--target-pgdata", dataDir, "--source-server", toolConninfo(p.address)); err != nil {
		return err
	}
	// The history is copied with everything else, unless pg_rewind has seen nothing to do.
	if h, err := loadHistory(); err != nil || !slices.Equal(h, theirs) {
		return errors.Join(err, fmt.Errorf("pg_rewind has left the history %v, and the primary's is %v", h, theirs))
	}
	if err := p.stillReigns(ctx); err != nil {
		return err
	}
	// It must acknowledge nothing while it may yet go back to the copy.
	if err := errors.Join(n.start(ctx), n.assume(copying(p.address))); err != nil {
		return err
	}
	// The data is whole only when recovery has passed the end of the copying, with WAL that only p may have.
	local := session{address: n.Address}
	defer local.close()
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
	if err := remove(piecesFile); err != nil {
		return err
	}
	if err := n.claimInstead(dataDir); err != nil {
		return err
	}
	return remove(rewindingFile)
}

// undoRewind goes back to the copy that was made for a rewind that has not finished, if there is one.
func (n *node) undoRewind(ctx context.Context) error {
	copied, _ := os.ReadFile(rewindingFile) // There is usually none.
	switch string(copied) {
	case identity(spareDir):
		slog.Warn("undoing a rewind that did not finish")
		if err := errors.Join(sealed.save(), n.halt(ctx, killed), n.note()); err != nil {
			return err
		}
		if err := n.forgetMemory(); err != nil {
			return err
		}
		if err := swapInSpare(); err != nil {
			return err
		}
		return remove(rewindingFile)
	case identity(dataDir):
		return remove(rewindingFile)
	}
	return nil
}

// clone copies p afresh. The old data is kept until the new is whole and known to be of p's reign, and is then
// set aside until the next clone or rewind, in case somebody wants rows that were never committed.
//
// The node will vouch for the copy, so that must have every commit that the node has ever acknowledged.
func (n *node) clone(ctx context.Context, p primary, why error) error {
	// So p must not have been deposed.
	if err := n.confirm(ctx, p); err != nil {
		return err
	}
	if _, err := p.promoted(ctx); err != nil {
		return err
	}
	slog.Warn("cloning", "primary", p.name, "token", p.token, "because", why)
	// And the node must have sent its last acknowledgement before the copying begins.
	if err := sealed.save(); err != nil {
		return err
	}
	if err := errors.Join(n.halt(ctx, killed), n.note()); err != nil {
		return err
	}
	if stray, err := dial(ctx, n.Address); err == nil {
		return errors.Join(fmt.Errorf("a server that this node did not start answers at %s, and may be acknowledging. Stop it", n.Address), stray.Close())
	}
	if err := n.clearSpare(ctx); err != nil {
		return err
	}
	n.restrictModes(ctx)
	if err := n.tool(ctx, "pg_basebackup", "--dbname", toolConninfo(p.address), "--pgdata", spareDir, "--checkpoint", "fast", "--no-manifest"); err != nil {
		return err
	}
	if err := p.stillReigns(ctx); err != nil {
		return err
	}
	if err := n.claimInstead(spareDir); err != nil {
		return err
	}
	if err := n.forgetMemory(); err != nil {
		return err
	}
	if err := swapInSpare(); err != nil {
		return err
	}
	if err := remove(rewindingFile, doubtFile, forkedFile); err != nil {
		return err
	}
	return n.follow(ctx, p)
}

func swapInSpare() error {
	var swap uint
	if exists(dataDir) {
		swap = unix.RENAME_EXCHANGE
	}
	if err := unix.Renameat2(unix.AT_FDCWD, spareDir, unix.AT_FDCWD, dataDir, swap); err != nil {
		return fmt.Errorf("put the copy in place: %w", err)
	}
	return syncPath(".")
}

// stillReigns checks a copy that has just been made of p. A node leads only once under a token, so if p led before
// the copying and leads still, all of the copy is of p's reign.
func (p primary) stillReigns(ctx context.Context) error {
	s := session{address: p.address}
	defer s.close()
	_, err := p.reigning(ctx, &s)
	return err
}
