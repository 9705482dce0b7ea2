package postgres

import (
	"context"
	"errors"
	"fmt"
	"os"
	"regexp"
	"strconv"
)

// An extent is how far the WAL in a data directory goes. It is read from the files, so it covers what the server has yet to replay, and
// needs no session.
type extent struct {
	control  control
	last     record
	timeline uint32 // That of the last record.
	history  history
	// first is where a record is that follows no other, as initdb and pg_resetwal write, or zero if there is none.
	first uint64
}

func (x extent) wasReset() bool { return x.first != 0 && x.first >= x.history.began() }

var errNoCheckpoint = errors.New("the WAL lacks the last checkpoint, so PostgreSQL cannot start")

// A bookmark spares a reading the WAL that the last has checked. A server that restarts reads all of that again, and so do we.
type bookmark struct {
	postmaster int
	timeline   uint32
	last       record
}

// extent fills in the timeline and the history even if the WAL is damaged.
func (s *server) extent(ctx context.Context) (extent, error) {
	select {
	case s.reading <- struct{}{}:
		defer func() { <-s.reading }()
	case <-ctx.Done():
		return extent{}, context.Cause(ctx)
	}
	for {
		c, err := s.origin()
		if err != nil {
			return extent{}, err
		}
		x, err := s.extentFrom(ctx, c)
		if now, _ := s.origin(); now.Checkpoint == c.Checkpoint || ctx.Err() != nil { // Otherwise segments may have been recycled under us.
			return x, err
		}
	}
}

var labelledCheckpoint = regexp.MustCompile(`(?m)^CHECKPOINT LOCATION: ([0-9A-F]+)/([0-9A-F]+)$`)

// origin is the control file as recovery sees it. A copy or a rewind names another checkpoint in backup_label.
func (s *server) origin() (control, error) {
	label, _ := os.ReadFile(s.path("backup_label")) // As a rule there is none. It goes only once the control file has its checkpoint.
	c, err := s.control()
	if found := labelledCheckpoint.FindSubmatch(label); found != nil && err == nil {
		high, _ := strconv.ParseUint(string(found[1]), 16, 32) // The pattern has checked both.
		low, _ := strconv.ParseUint(string(found[2]), 16, 32)
		c.Checkpoint, c.State = high<<32|low, shutDownInRecovery
	}
	return c, err
}

// extentFrom begins on the timeline that the tables have reached, and goes on to any later one that forks off at the end of that.
func (s *server) extentFrom(ctx context.Context, c control) (x extent, err error) {
	x = extent{control: c, timeline: max(c.Timeline, c.AppliedTimeline)}
	if err := s.readOwnTimeline(ctx, &x); err != nil {
		return x, err
	}
	reached, _, err := s.timelines()
	for later := x.timeline + 1; later <= reached && err == nil; later++ {
		err = s.readLaterTimeline(ctx, &x, later)
	}
	return x, err
}

func (s *server) readOwnTimeline(ctx context.Context, x *extent) (err error) {
	if x.history, err = s.history(x.timeline); err != nil {
		return err
	}
	r, err := s.readWAL(x.timeline, x.history)
	if err != nil {
		return err
	}
	defer r.close()
	if x.last, err = r.record(x.control.Checkpoint); err == errNoRecord {
		return errNoCheckpoint
	} else if err != nil {
		return err
	}
	if oldest, err := r.record(r.oldestAt); err == nil && oldest.previous == 0 {
		x.first = oldest.start
	}
	postmaster := s.postmaster()
	if mark := s.bookmark; mark.last.start > x.last.start && mark.timeline <= x.timeline && (postmaster == mark.postmaster || postmaster == 0) {
		if again, _ := r.record(mark.last.start); again == mark.last { // Otherwise it is all read again.
			x.last, postmaster = again, mark.postmaster
		}
	}
	x.last, err = r.last(ctx, x.last)
	s.bookmark = bookmark{postmaster, x.timeline, x.last}
	if own := r.timelineOf(x.last); own != x.timeline && err == nil {
		x.timeline = own
		x.history, err = s.history(own)
	}
	return err
}

func (s *server) readLaterTimeline(ctx context.Context, x *extent, later uint32) error {
	h, err := s.history(later)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if left, found := h.endOf(x.timeline); err != nil || !found || left < x.last.end || !h.continues(x.history) {
		return err
	}
	r, err := s.readWAL(later, h)
	if err != nil {
		return err
	}
	defer r.close()
	last, err := r.last(ctx, x.last)
	if err == nil && r.timelineOf(last) == later {
		x.last, x.timeline, x.history = last, later, h
	}
	return err
}

// checkWhole fails if the tables have changes that the WAL lacks, as after a rewind or with a damaged record. Such data cannot be promoted.
func (x extent) checkWhole() error {
	if x.last.end < x.control.Applied {
		return fmt.Errorf("its WAL ends %d bytes before its tables do, and it needs the rest from a holder", x.control.Applied-x.last.end)
	}
	return nil
}

// checkUnreplayed fails if a sealed standby has confirmed WAL that has since been damaged, which recovery would take for the end. What it
// has received may rightly end within a record, but only with a page. One that cannot be asked has restarted, or has replayed all it can.
func (s *server) checkUnreplayed(ctx context.Context, conn session, x extent) error {
	var replayed, received uint64
	if conn == nil {
		return nil
	}
	err := conn.QueryRow(ctx, "select pg_last_wal_replay_lsn() - '0/0', coalesce(pg_last_wal_receive_lsn() - '0/0', 0)").Scan(&replayed, &received)
	if isBusy(err) || err == nil && replayed >= max(received, x.last.end) {
		return nil
	} else if err != nil {
		return err
	}
	r, err := s.readWAL(x.timeline, x.history)
	if err != nil {
		return err
	}
	defer r.close()
	last, err := r.record(replayed)
	if err == errNoRecord {
		last, err = record{end: replayed}, nil
	} else if err == nil {
		last, err = r.last(ctx, last)
	}
	if err == nil && (last.end < x.last.end || last.end < received && (r.at < received || received%uint64(len(r.page)) != 0)) {
		return fmt.Errorf("its WAL is damaged after %X/%X, and it has confirmed more", last.end>>32, uint32(last.end))
	}
	return err
}
