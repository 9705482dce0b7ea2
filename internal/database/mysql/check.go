package mysql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"tenure/internal/database"
)

var (
	errNotLeading = errors.New("it has become read-only")
	errGaveUp     = fmt.Errorf("%w: semi-synchronous replication has been turned off, or has timed out", database.ErrAlone)
	errGap        = fmt.Errorf("%w: its binary log has been closed or reset", database.ErrAlone)
)

func (d *driver) Check(ctx context.Context) error {
	err := d.checks.visit(ctx, d.check)
	if isError(err, errTooManyConnections, errTooManyOfUser, errOverUsersLimit) {
		return fmt.Errorf("%w: %w", database.ErrBusy, err)
	}
	return err
}

func (d *driver) check(v *visit) error {
	r := d.reign.Load()
	if r == nil || !v.is("NOT @@read_only") {
		return cmp.Or(v.err, errNotLeading)
	}
	if !v.is("@@rpl_semi_sync_master_enabled") {
		return cmp.Or(v.err, errGaveUp)
	}
	stalls := v.stalls()
	if stalls {
		v.closeGate()
	} else {
		v.openGate()
	}
	if err := d.restoreSettings(v, r); err != nil {
		return err
	}
	h := d.history(v)
	if err := d.checkLog(v, h); err != nil || stalls { // All that follows would wait behind the commits.
		return err
	}
	// A dump drops the table, creates it and then fills it, and would fail if we were quicker.
	wasRowless := r.rowless.Swap(!h.exists)
	if (h.exists || wasRowless) && (h.token != r.token || h.shard != d.terms.Shard || h.origin != r.origin) {
		d.storeToken(v, h.stored, r)
		v.forgive(errLockWait, errNoSuchTable, errNoSuchColumn)
	}
	r.awaitDisks(v)
	return nil
}

// restoreSettings leaves it to a change of the quorum, if one is under way.
func (d *driver) restoreSettings(v *visit, r *reign) error {
	if !d.leading.TryAcquire(1) {
		return nil
	}
	defer d.leading.Release(1)
	if !v.is("@@global.binlog_format = 'ROW' AND @@global.server_id = " + r.writer) {
		v.do("SET GLOBAL binlog_format = 'ROW', GLOBAL server_id = " + r.writer)
	}
	if r.quorum.Copies < 2 {
		return nil
	}
	if !v.is(fmt.Sprint("@@rpl_semi_sync_master_wait_point = 'AFTER_SYNC' AND @@rpl_semi_sync_master_wait_no_slave AND @@rpl_semi_sync_master_timeout = ", forever)) {
		v.setQuorum(r.quorum)
	}
	semiSync := v.statuses("Rpl_semi_sync_master_%")
	if semiSync["Rpl_semi_sync_master_status"] != "ON" {
		return cmp.Or(v.err, errGaveUp)
	}
	// Nothing says which replicas acknowledge, but if more do than are members, one that was attached by hand passes for a copy.
	readers := v.sessions("command = 'Binlog Dump'")
	strangers := slices.DeleteFunc(slices.Clone(readers), func(s map[string]string) bool { return strings.HasPrefix(s["user"], userPrefix) })
	if n, _ := strconv.Atoi(semiSync["Rpl_semi_sync_master_clients"]); n > len(readers)-len(strangers) {
		v.kill(strangers)
	}
	return nil
}

// checkLog fails if a primary's binary log no longer has all of its commits.
//
// With the log closed, it confirms them alone. It then stores a gap: a position that no standby can reach. So the shard waits for this
// server, and the standbys are rebuilt once it leads again. After RESET MASTER under a quorum it has confirmed nothing alone, and is the one
// to be rebuilt.
func (d *driver) checkLog(v *visit, h history) error {
	reached := h.held()
	if d.reigns(h) {
		r := d.reign.Load()
		reached = reached.with(r.reached.Load().list()...)
		r.reached.Store(&reached)
	}
	wasReset := d.reigns(h) && !h.leads()
	switch {
	case h.gap != nil:
		return errGap
	case !wasReset && (!h.leads() || v.logs()) || v.err != nil:
		return v.err
	case wasReset && v.is("@@rpl_semi_sync_master_timeout > 0"):
		return fmt.Errorf("%w: its binary log has been reset", database.ErrUnsafe)
	}
	beyond := reached.busiest()
	beyond.writer, beyond.number = h.id, beyond.number+math.MaxUint32
	if v.do(unlogged+"UPDATE tenure.epoch SET gap = ?", join(reached.with(beyond).list())); v.err != nil {
		return fmt.Errorf("%w: its binary log has been closed or reset: %w", database.ErrUnsafe, v.err)
	}
	v.trySetReadOnly()
	return errGap
}

// awaitDisks hangs if a commit would, for want of a disk that works and has room.
func (r *reign) awaitDisks(v *visit) {
	v.do("FLUSH LOCAL ENGINE LOGS")
	// A session that cannot write the binary log keeps its lock. So does one with a very large transaction, but then the file grows.
	file, _ := v.logEnd()
	if log, err := os.Stat(filepath.Join(filepath.Dir(v.row("SELECT @@log_bin_basename AS path")["path"]), file)); err != nil || r.logSize.Swap(log.Size()) == log.Size() {
		v.row("SHOW MASTER STATUS")
	}
}
