package mysql

import (
	"cmp"
	"context"
	"errors"
	"os"

	"tenure/client"
	"tenure/internal/database"
)

func (d *driver) Observe(ctx context.Context, quorum client.Quorum) (seen database.Observation, err error) {
	err = d.visit(ctx, func(v *visit) error {
		var h history
		if seen, h = d.observe(v, database.Act{Purpose: database.ToStand, Quorum: quorum}); seen.Data == database.Led && d.owns(seen) && h.gap == nil {
			v.confine()
			v.forgive(errLockWait) // A backup is under way, and the next observation tries again.
		}
		return nil
	})
	return seen, err
}

func (d *driver) owns(seen database.Observation) bool {
	return d.terms.Admit(database.Act{Purpose: database.ToDemote}, seen) == nil
}

// admit returns the history that the guard has admitted an act on.
func (d *driver) admit(v *visit, act database.Act) (history, error) {
	seen, h := d.observe(v, act)
	if v.err != nil {
		return h, v.err
	}
	return h, d.guard.Admit(act, seen)
}

// observe also keeps a standby that cannot stand for its acknowledgements from giving more, and has the cluster told if it has dropped some.
func (d *driver) observe(v *visit, act database.Act) (seen database.Observation, h history) {
	d.alone(v, d.reading, func() {
		file, place := v.logEnd()
		h = v.history()
		seen = database.Observation{Data: database.Led, Shard: h.shard, Reach: h.position(), Primary: h.writable}
		if d.reigns(h) { // A dump may have brought another name, which the next check replaces.
			seen.Shard = d.terms.Shard
		}
		if seen.Fork = h.fork(); seen.Fork == nil && !h.leads() && d.owns(seen) {
			seen.Fork = d.bookmark.judge(v, h, file, place)
		}
	})
	switch {
	case h.epoch() == 0 && v.hasTables():
		seen.Data = database.Unled
	case h.epoch() == 0:
		seen.Data = database.Empty
	case d.owns(seen) && !h.leads():
		seen.Fork = cmp.Or(seen.Fork, v.doubtSinceRestart(h), d.noticeSteering(v, h))
	}
	if owned := d.owns(seen); owned && seen.Fork != nil || !owned && d.followed.Load() != 0 {
		d.mute(v)
	}
	if act.Purpose != database.ToRead && act.Purpose != database.ToDemote { // A failover waits for those, and no setting bars them.
		seen.Flaw = v.flaw(h, act.Quorum)
	}
	if v.err != nil {
		return database.Observation{}, h
	}
	return seen, h
}

// doubtSinceRestart looks at a server that the driver has not set going since it started.
func (v *visit) doubtSinceRestart(h history) error {
	if h.domain == asideDomain || h.standby["Slave_SQL_Running"] == "Yes" || !v.isAsAtStart("SERVER_ID") {
		return nil
	}
	if h.origin == "" && h.logged == nil && h.standby == nil && v.isAsAtStart("GTID_SLAVE_POS") { // With no mark, nothing else shows a backup's place.
		return errNoPlace
	}
	return cmp.Or(v.brokenXA(), v.brokenTables(h))
}

func (d *driver) PrepareRebuild(ctx context.Context, holder database.Holder) (env []string, err error) {
	act := database.Act{Purpose: database.ToRebuild, Token: holder.Token}
	err = d.visit(ctx, func(v *visit) error {
		seen, _ := d.observe(v, act)
		dir := v.row("SELECT @@datadir AS dir")["dir"]
		switch {
		case v.err != nil:
			return v.err
		case seen.Data == database.Unled:
			return database.ErrForeign
		case seen.Primary:
			return errWritable
		}
		d.dataDir.Store(&dir)
		return d.guard.Admit(act, seen)
	})
	dir := d.dataDir.Load()
	if err != nil && dir != nil { // The last hook may have failed after it had deleted the data.
		if files, unread := os.ReadDir(*dir); len(files) == 0 && (unread == nil || errors.Is(unread, os.ErrNotExist)) {
			err = d.guard.Admit(act, database.Observation{Data: database.Empty})
		}
	}
	if err != nil {
		return nil, err
	}
	return []string{"MYSQL_DATADIR=" + *dir}, nil
}
