package mysql

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"tenure/internal/database"
	"tenure/internal/database/local"
)

// These are conditions on the list of sessions. A driver's own are known by their database.
const (
	others = `user NOT IN ('system user', 'event_scheduler') AND command <> 'Binlog Dump' AND
		NOT (user = substring_index(user(), '@', 1) AND db <=> '` + driversDatabase + "')"
	ofStandbys    = "user LIKE '" + userPrefix + "%'"
	awaitsStandby = "coalesce(state, '') LIKE '%semi-sync ACK%'"
	commits       = "(" + awaitsStandby + " OR state <=> 'Commit')"
	definesData   = `info RLIKE '^\\s*(CREATE|ALTER|DROP|TRUNCATE|RENAME|GRANT|REVOKE|ANALYZE|OPTIMIZE|FLUSH|XA)' AND state NOT LIKE 'Waiting for%lock'`
)

var errUnconfirmed = errors.New("it has logged a change of its schema or an XA transaction that no standby has confirmed")

func (v *visit) sessions(condition string) []map[string]string {
	return slices.Collect(v.rows("SELECT id AS id, user AS user FROM information_schema.processlist WHERE id <> connection_id() AND " + condition))
}

// kill closes each session's socket at once. The session goes later.
func (v *visit) kill(sessions []map[string]string) {
	for _, session := range sessions {
		v.do("KILL CONNECTION " + session["id"])
		v.forgive(errNoSuchThread)
	}
}

func (d *driver) Demote(ctx context.Context) error {
	var unconfirmed error
	err := d.process.Demote(ctx, func() error {
		return d.checks.visit(ctx, func(v *visit) error {
			err := d.demote(v)
			if errors.Is(err, errUnconfirmed) { // No other try may succeed, or its last position would be one that no standby has.
				unconfirmed, err = err, nil
			}
			return err
		})
	})
	return cmp.Or(unconfirmed, err)
}

func (d *driver) demote(v *visit) error {
	if h := d.history(v); !h.writable && !h.leads() && !d.reigns(h) {
		return nil
	}
	h, err := d.admit(v, database.Act{Purpose: database.ToDemote})
	if err != nil {
		return err
	}
	if h.writable && v.isAsAtStart("READ_ONLY") {
		v.do("SET GLOBAL init_slave = ?", startedWritable)
	}
	if err := d.setReadOnly(v, h); err != nil {
		return err
	}
	v.confine()
	v.do("SET GLOBAL gtid_domain_id = " + asideDomain)
	if err := v.endSessions(); err != nil {
		return err
	}
	if err := d.checkLog(v, d.history(v)); v.err != nil {
		return err
	}
	v.openGate()
	if h = d.history(v); h.leads() {
		d.vouch(v, h.held().list(), asideDomain)
	} else {
		v.takeNewID(asideDomain)
	}
	return nil
}

// setReadOnly ends the sessions whose locks and statements are in its way, but only while a standby is shown to answer. Any of them may
// begin to commit just before it is ended, and MariaDB then confirms the rest of its group without waiting.
func (d *driver) setReadOnly(v *visit, h history) error {
	ctx, cancel := context.WithCancel(v.ctx)
	defer cancel()
	for !v.trySetReadOnly() && v.err == nil {
		answered := make(chan error, 1)
		go func() { answered <- d.visit(ctx, func(v *visit) error { return v.awaitStandby(h) }) }()
		for began := time.Now(); len(answered) == 0; {
			if v.stalls() {
				if v.closeGate(); len(v.sessions(definesData)) > 0 {
					return cmp.Or(v.abandonCommits(), errUnconfirmed)
				}
			}
			if err := cmp.Or(v.err, local.Pause(ctx, began)); err != nil {
				return err
			}
		}
		if <-answered == nil {
			v.kill(v.sessions(others + " AND NOT " + commits))
		}
	}
	return v.err
}

// awaitStandby returns once one has confirmed a write of our own, if commits wait for any.
func (v *visit) awaitStandby(h history) error {
	if h.leads() && v.is("@@rpl_semi_sync_master_enabled AND @@rpl_semi_sync_master_timeout > 0") {
		v.countReading()
	}
	return v.err
}

func (v *visit) trySetReadOnly() bool {
	v.do(fmt.Sprintf("SET STATEMENT max_statement_time = %v FOR SET GLOBAL read_only = 1", patience.Seconds()))
	return !v.forgive(errTimeout, errLockWait) && v.err == nil
}

// endSessions returns once those that began under the reign have gone. Until then they can prepare an XA transaction, run a routine that
// they have entered, and log the end of their temporary tables. One that is only rolling back is not waited for, since that can take minutes.
func (v *visit) endSessions() error {
	ids := []string{"0"}
	for _, session := range v.sessions(others) {
		ids = append(ids, session["id"])
	}
	left := "id IN (" + strings.Join(ids, ",") + ") AND NOT (command = 'Killed' AND state <=> 'Rollback')"
	for began := time.Now(); len(v.sessions(left)) > 0; {
		v.kill(v.sessions(left + " AND command <> 'Killed' AND NOT " + commits))
		if err := local.Pause(v.ctx, began); err != nil {
			return err
		}
	}
	return v.err
}

// abandonCommits lets those that wait for a standby go through, with nobody to hear of it. Recovery cannot roll one back if a change of the
// schema is logged behind it, and the server would not start again.
func (v *visit) abandonCommits() error {
	for began := time.Now(); !v.trySetReadOnly() && v.err == nil; {
		v.kill(v.sessions(others + " AND NOT " + awaitsStandby)) // The one that waits is last, since the others of its group go with it.
		v.kill(v.sessions(awaitsStandby))
		v.err = cmp.Or(v.err, local.Pause(v.ctx, began))
	}
	return v.err
}
