//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"
)

// seal ends this node's part in every reign before p's, and only then promises, with the WAL that it is left with.
// It returns the history of that WAL, all of it reached.
func (n *node) seal(ctx context.Context, p primary) (history, promise, error) {
	if mayLead() {
		if err := n.halt(ctx, killed); err != nil {
			return nil, promise{}, err
		}
	}
	end, err := n.drain(ctx)
	if err != nil {
		return nil, promise{}, err
	}
	h, err := n.knownHistory()
	if err != nil {
		return nil, promise{}, err
	}
	if len(h.reached(end)) < len(h) {
		// Only the last, since its files may have hidden WAL of the one before, which may have been acknowledged.
		if err := n.forgetLast(ctx, h); err != nil {
			return nil, promise{}, err
		}
		return n.seal(ctx, p)
	}
	if c, err := readControl(); err != nil {
		return nil, promise{}, err
	} else if end < c.PagesEnd {
		return nil, promise{}, n.condemn(errAheadOfWAL)
	}
	damaged, err := n.hasLostWAL(h, end)
	if damaged || err == io.EOF { // No segment is short.
		slog.Warn("in doubt until this node has caught up", "because", "its WAL is damaged, or ends before what it has acknowledged", "at", fmt.Sprintf("%X/%X", end>>32, uint32(end)))
		err = n.doubt()
	}
	if err != nil {
		return nil, promise{}, err
	}
	if err := n.forgetAcknowledged(end); err != nil {
		return nil, promise{}, err
	}
	mark, _, err := n.lastMark(ctx)
	if err != nil {
		return nil, promise{}, err
	}
	word := promise{Token: p.token, To: p.address, InDoubt: exists(doubtFile), Mark: mark, Forked: missesMark(h, end, mark), position: positionAt(h, end)}
	if word.Forked {
		slog.Warn("this node's WAL is not what was committed, as when a primary has been resumed from an old image of its memory")
	}
	return h, word, save(promiseFile, word)
}

// drain stops the standby following, and returns the end of its WAL once it has replayed it all.
//
// Recovery goes round three sources: restore_command, its own pg_wal, and the primary; and then it waits. It may
// wait with WAL that it has received and not read. But drainedFile shows that it has begun a round under the sealed
// role, with no receiver, and a wait after that is for want of WAL.
//
// A server that is mute cannot say so, and is left stopped.
func (n *node) drain(ctx context.Context) (end lsn, err error) {
	if err := n.start(ctx); err != nil {
		return 0, err
	}
	if err := sealed.save(); err != nil {
		return 0, err
	}
	if err := os.RemoveAll(drainedFile); err != nil {
		return 0, err
	}
	local := session{address: n.Address}
	defer local.close()
	heard := time.Now()
	err = until(ctx, func() (bool, error) {
		if !n.running() || mayLead() {
			return false, errNotStandby
		}
		begun := exists(drainedFile)
		if !begun {
			if err := n.reload(); err != nil {
				return false, err
			}
		}
		why := local.ask(ctx, clearTheWay, nil, nil)
		if why == nil {
			heard = time.Now()
		} else if time.Since(heard) > answerTime && ctx.Err() == nil {
			heard = time.Now() // Reading the WAL is not cheap.
			if _, err := n.replayed(); err != nil && !isDamage(err) {
				slog.Warn("cannot seal yet. If postgres.log shows no progress and there is a primary, set data aside, and this node is cloned", "because", err)
				return false, nil
			}
			slog.Warn("stopping the server, to seal without it", "because", why)
			if end, err = n.haltAndRead(ctx); isDamage(err) {
				err = n.condemn(err)
			}
			return true, err
		}
		if why != nil || !begun {
			return false, nil
		}
		// The questions fail while the server is starting, and the first also while it is replaying. They
		// are two so that the position is read after the wait is seen.
		const waiting = "select from pg_stat_activity where backend_type = 'startup' and wait_event = 'RecoveryRetrieveRetryInterval'"
		return local.ask(ctx, waiting) == nil && local.ask(ctx, "select pg_last_wal_replay_lsn() - '0/0'", &end) == nil, nil
	})
	return end, err
}

// clearTheWay resumes replay, and ends the transactions of every reader if one is holding it up. The readers of a
// standby that is merely replaying are left alone.
const clearTheWay = `select (select pg_wal_replay_resume() where pg_is_wal_replay_paused()),
	(select count(pg_terminate_backend(pid)) from pg_stat_activity
	where backend_type = 'client backend' and xact_start is not null and application_name <> '` + ownName + `'
		and exists (select from pg_stat_activity where backend_type = 'startup'
			and (wait_event like 'RecoveryConflict%' or wait_event_type in ('Lock', 'BufferPin'))))`

// forgetLast removes what PostgreSQL has of a timeline that it was told of and never reached. That reign may have
// come to nothing, and then its number will be used again.
func (n *node) forgetLast(ctx context.Context, h history) error {
	if err := n.haltWithin(ctx, patience); err != nil {
		return err
	}
	// The WAL goes first, so that none is ever left without its token.
	segments, _ := filepath.Glob(fmt.Sprintf("%s/%08X[0-9A-F]*", walDir, h.timeline())) // The pattern is well formed.
	if err := remove(segments...); err != nil {
		return err
	}
	if err := remove(timelineFile(h.timeline())); err != nil {
		return err
	}
	past, err := latestTimeline()
	if err != nil {
		return err
	}
	// The comment is here too if the reign was to be this node's own.
	return replace(timelineFile(h.timeline()-1), []byte(strings.TrimSuffix(past, h.last().comment())))
}

// removeShadows is for a server that is not running. A standby streams a new timeline from the start of the segment
// in which it begins, and recovery prefers that file to the old timeline's. If streaming stopped short of the reign's
// first record, the file adds nothing, and hides WAL without which the server may not even become consistent.
func removeShadows(h history) error {
	for _, segment := range segments() {
		shadow, err := h.isShadow(segment)
		if shadow {
			err = os.Remove(segment)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// isShadow reports whether a segment is the one in which its timeline begins, and has nothing written there. Such
// a file starts out as zeros, and neither a record nor a page begins with one.
func (h history) isShadow(segment string) (bool, error) {
	var timeline int
	var high, low lsn
	if _, err := fmt.Sscanf(filepath.Base(segment), "%08X%08X%08X", &timeline, &high, &low); err != nil {
		return false, err
	}
	if timeline < 2 || timeline > h.timeline() {
		return false, nil
	}
	f, err := os.Open(segment)
	if err != nil {
		return false, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return false, err
	}
	size := lsn(info.Size())
	from, start := high<<32+low*size, h[timeline-1].Start
	if start < from || start >= from+size {
		return false, nil
	}
	var word [4]byte
	_, err = f.ReadAt(word[:], int64(start-from))
	return err == nil && word == [4]byte{}, err
}
