package postgres

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"tenure/client"
	"tenure/internal/core/timing"
	"tenure/internal/database"
	"tenure/internal/network/lookup"
	"tenure/internal/process/plainfile"
)

// A link is what a run of the server has been told, once its data was shown to fit that holder's.
type link struct {
	holder     client.Route
	postmaster int
	settings   settings
	// led says that the server was the last primary, and may still have the slots that it had then.
	led bool
}

// Follow returns once the holder says that this standby has caught up.
func (d *driver) Follow(ctx context.Context, holder database.Holder) error {
	if d.isLinked(holder.Route) && d.hearsFrom(ctx, holder) {
		return nil
	}
	starting := d.start(ctx)
	if errors.Is(starting, database.ErrUnsuitable) {
		return starting
	}
	p, err := d.meet(ctx, holder)
	if err != nil {
		return err
	}
	defer p.conn.Close(ctx)
	if l := d.link.Load(); d.isLinked(holder.Route) && d.hasSlot(ctx, p, l) { // The holder's address or the password may have changed.
		err = d.pointAt(ctx, p, *l)
	} else if err = p.evict(ctx, d.node); err == nil {
		err = d.connect(ctx, p, holder)
	}
	if err == nil {
		err = d.awaitStream(ctx, p, holder.Route)
	}
	if err != nil {
		return err
	}
	_ = d.visit(ctx, holder.Quorum, func(conn session, _ error) error { return d.tidy(ctx, conn) }) // Otherwise the next call does it.
	return d.server.shunArchive()
}

// hasSlot is false if the link's slot has been dropped, or something else has got in on it.
func (d *driver) hasSlot(ctx context.Context, p *primary, l *link) bool {
	var active, ours bool
	if slot := l.settings["primary_slot_name"]; slot != "" && p.conn.QueryRow(ctx, "select active from pg_replication_slots where slot_name = $1", slot).Scan(&active) != nil {
		return false
	}
	return !active || d.pool.QueryRow(ctx, "select exists (select from pg_stat_wal_receiver where status = 'streaming')").Scan(&ours) != nil || ours
}

// tidy does what needs a session, which a standby may take only once it follows. If it must be restarted, that ends the link.
func (d *driver) tidy(ctx context.Context, conn session) error {
	present := d.link.Load()
	if conn == nil || present == nil {
		return nil
	}
	if lacking, err := d.server.lackingLimits(ctx, conn, nil); len(lacking) > 0 || err != nil {
		d.link.Store(nil)
		return err
	}
	l := *present
	// The readers of a former primary's slots have gone to its successor, and the slots would keep WAL for ever.
	_, err := conn.Exec(ctx, "select pg_drop_replication_slot(slot_name) from pg_replication_slots where not active and ($1 or starts_with(slot_name, $2))", l.led, slotPrefix)
	if err != nil {
		return err
	}
	l.led, l.settings = false, l.settings.with(settings{"restore_command": gated(coveredCommand(ctx, conn))})
	if d.link.Store(&l); d.server.configured().include(l.settings) {
		return nil
	}
	return d.server.configure(l.settings)
}

// streaming is a file that keeps a standby from its archive, which may be slow or may hang, and would be asked just as the primary dies.
// A backup leaves it out, and so is restored as the administrator has set it up.
const streaming = "pgsql_tmp.streaming"

func (s *server) shunArchive() error { return os.WriteFile(s.path(streaming), nil, 0o600) }

func gated(command string) string {
	if command == "" {
		return ""
	}
	return fmt.Sprintf("%s [ -e %s ] && exit 1; %s", covers["restore_command"], streaming, command)
}

func (d *driver) isLinked(holder client.Route) bool {
	l := d.link.Load()
	return l != nil && l.holder == holder && l.postmaster == d.server.postmaster() && d.server.configured().include(l.settings)
}

// hearsFrom asks only this machine. The holder's checks write, so a sound link is never silent for long.
func (d *driver) hearsFrom(ctx context.Context, holder database.Holder) (hears bool) {
	err := d.visit(ctx, holder.Quorum, func(conn session, flaw error) error {
		seen, err := d.admit(ctx, conn, flaw, database.Act{Purpose: database.ToFollow, Token: holder.Token, Quorum: holder.Quorum})
		if errors.Is(err, database.ErrNeedsRebuild) {
			d.link.Store(nil)
		}
		if err != nil || conn == nil || seen.Reach.Epoch != holder.Token {
			return err
		}
		if err := d.tidy(ctx, conn); err != nil || !d.isLinked(holder.Route) {
			return err
		}
		return conn.QueryRow(ctx, "select exists (select from pg_stat_wal_receiver where status = 'streaming' and extract(epoch from now() - last_msg_receipt_time) < $1)",
			timing.ReplicaWait.Seconds()).Scan(&hears)
	})
	return hears && err == nil
}

// connect waits for the server to start and to stop receiving, since only then is it known where its WAL ends. Meanwhile the files may
// show that it could never follow, and so may never start.
func (d *driver) connect(ctx context.Context, p *primary, holder database.Holder) error {
	return until(ctx, func() (bool, error) {
		if err := d.start(ctx); err != nil || d.server.postmaster() == 0 {
			_, unfit := d.checkFit(ctx, p, nil)
			return false, cmp.Or(unfit, err)
		}
		if err := d.sealOwn(ctx); err != nil {
			return false, err
		}
		postmaster := d.server.postmaster()
		err := d.visit(ctx, holder.Quorum, func(conn session, _ error) error {
			seen, err := d.prepare(ctx, p, conn)
			if err != nil {
				return err
			}
			slot, err := p.newSlot(ctx, d.node)
			if err = cmp.Or(err, d.server.shunArchive()); err != nil {
				return err
			}
			following := sealed.with(uncovered).with(settings{"primary_slot_name": slot, "restore_command": gated(coveredCommand(ctx, conn))})
			return d.pointAt(ctx, p, link{holder.Route, postmaster, following, seen.signer.node == d.node})
		})
		if isAway(err) {
			return false, nil
		}
		return true, err
	})
}

func (d *driver) prepare(ctx context.Context, p *primary, conn session) (seen sight, err error) {
	if err := d.server.awaitSeal(ctx, conn); err != nil {
		return seen, err
	}
	if seen, err = d.checkFit(ctx, p, conn); err != nil {
		return seen, err
	}
	if _, err := d.server.signOnward(seen.timeline, ""); err != nil || conn == nil {
		return seen, err
	}
	lacking, err := d.server.lackingLimits(ctx, conn, p.limits)
	if err != nil || len(lacking) == 0 {
		return seen, err
	}
	d.log.Warn("restarting the standby with the primary's higher limits", "settings", strings.Join(lacking.assignments(), " "))
	if err := d.server.configure(lacking); err != nil {
		return seen, err
	}
	return seen, cmp.Or(d.server.stop(ctx, d.server.postmaster()), errDown)
}

// checkFit fails unless the data can follow the primary as it is. An error matches ErrNeedsRebuild only if the data is missing, or is of
// the primary's database. A rebuild could otherwise destroy one that has been given another's shard by mistake.
func (d *driver) checkFit(ctx context.Context, p *primary, conn session) (seen sight, err error) {
	seen, err = d.look(ctx, conn, nil)
	switch {
	case errors.Is(err, errNoData):
		return seen, needsRebuild("%v", err)
	case seen.timeline == 0:
		return seen, err
	case fmt.Sprint(seen.control.System) != p.system:
		return seen, fmt.Errorf("%w: the holder has another database: its system identifier is %s, and that of %s is %d",
			database.ErrForeign, p.system, d.server.dir, seen.control.System)
	case errors.Is(err, database.ErrUnknown) && (seen.signer.shard != "" || d.server.isStarved() && p.sharesAReignWith(seen.history)):
		// Its table cannot be read, but its history shows whose it is, and whether the primary's continues that.
		seen.Data, seen.Shard, seen.Reach.Offset, err = database.Led, seen.signer.shard, seen.last.end, nil
	case err == errNoCheckpoint && seen.Data == database.Led:
		err = needsRebuild("%v", err)
	}
	if seen.Data == database.Unknown {
		return seen, err
	}
	if refusal := d.guard.Admit(database.Act{Purpose: database.ToFollow, Token: p.token}, seen.Observation); refusal != nil || err != nil {
		return seen, cmp.Or(refusal, err)
	}
	if seen.Data == database.Unled {
		return seen, d.checkUnled(ctx, p, seen.extent)
	}
	if err := p.checkDescent(seen.extent); err != nil {
		return seen, err
	}
	if err := d.checkRestarted(ctx, p, seen.extent); err != nil {
		return seen, err
	}
	return seen, d.checkFetched(p, seen.timeline)
}

// checkRestarted is for a run of the server that we have not linked before. The data may have been written to by hand, and then been started
// as a standby, which erases the sign of that. Its last record then differs from the primary's, if the primary still has that WAL.
func (d *driver) checkRestarted(ctx context.Context, p *primary, x extent) error {
	if l := d.link.Load(); l != nil && l.postmaster == d.server.postmaster() {
		return nil
	}
	switch err := p.checkSameWAL(ctx, d.server, x, x.last.start); {
	case err == errOtherWAL && x.timeline != p.timeline: // The primary did not write that timeline, and may itself be the fork.
		return fmt.Errorf("%w: its last WAL is not the holder's, so one of them has been written to by hand; move %s away if it is not needed",
			database.ErrForeign, d.server.dir)
	case err == errOtherWAL:
		return errors.Join(err, d.server.noteFork(errors.New("it has WAL that no holder wrote")))
	case !errors.Is(err, database.ErrNeedsRebuild): // Otherwise an archive may have it.
		return err
	}
	return nil
}

// sharesAReignWith reports whether a history has a signature that the primary's has too.
func (p *primary) sharesAReignWith(h history) bool {
	for line := range strings.Lines(string(h.trimmed())) {
		if signatureLine.MatchString(line) {
			return strings.Contains(string(p.history), line)
		}
	}
	return false
}

// checkFetched fails if recovery is heading for a later timeline that is not the primary's.
func (d *driver) checkFetched(p *primary, own uint32) error {
	_, known, err := d.server.timelines()
	if err != nil || known <= own {
		return err
	}
	fetched, err := d.server.history(known)
	if err == nil && !p.history.continues(fetched) {
		return needsRebuild("it has begun to fetch timeline %d, which is not in the holder's history", known)
	}
	return err
}

// checkUnled lets data from before Tenure follow if the primary has all of it. If not, nothing shows that it may be replaced.
func (d *driver) checkUnled(ctx context.Context, p *primary, x extent) error {
	if d.server.has(adoption) {
		return fmt.Errorf("%w: it has the file %s, and another node leads", database.ErrForeign, adoption)
	}
	err := p.checkDescent(x)
	if err == nil { // One image may have been made into many databases, with one identifier, and even the same last checkpoint.
		err = p.checkSameWAL(ctx, d.server, x, 0)
	}
	if errors.Is(err, database.ErrNeedsRebuild) {
		return fmt.Errorf("%w: it has never been led, and %s; move %s away if it is not needed", database.ErrForeign,
			strings.TrimPrefix(err.Error(), database.ErrNeedsRebuild.Error()+": "), d.server.dir)
	}
	return err
}

// pointAt gives the standby the primary's addresses too, since PostgreSQL would wait for a name server that is down.
func (d *driver) pointAt(ctx context.Context, p *primary, l link) error {
	host := p.login.keywords["host"]
	ips, err := lookup.System.Host(ctx, host)
	if err = cmp.Or(err, d.writePassword(p)); err != nil {
		return err
	}
	more := settings{
		"application_name": d.node, "connect_timeout": "2",
		"host": strings.Join(slices.Repeat([]string{host}, len(ips)), ","), "hostaddr": strings.Join(slices.Sorted(slices.Values(ips)), ","),
	}
	if p.conn.Config().Password != "" { // The path leads nowhere on another machine or after a restart, so no copy logs in under our name.
		more["passfile"] = fmt.Sprintf("/proc/%d/cwd/%s", l.postmaster, passfile)
	}
	l.settings = l.settings.with(settings{"primary_conninfo": p.login.with(more).conninfo(), "tenure.node": d.node})
	if d.server.postmaster() != l.postmaster {
		return errDown
	}
	d.link.Store(&l)
	return d.server.configure(l.settings)
}

const passfile = "pgsql_tmp.tenure" // Backups leave out a file with that prefix.

func (d *driver) writePassword(p *primary) error {
	password := p.conn.Config().Password
	if password == "" {
		return nil
	}
	return plainfile.Write(d.server.path(passfile), []byte("*:*:*:*:"+strings.NewReplacer(`\`, `\\`, `:`, `\:`).Replace(password)+"\n"), 0o600)
}

// awaitStream returns once the standby has the primary's token, and has confirmed all that it had been sent when it was first seen.
func (d *driver) awaitStream(ctx context.Context, p *primary, holder client.Route) error {
	var mark uint64
	l := d.link.Load()
	diagnosed := time.Now()
	return until(ctx, func() (bool, error) {
		if !d.isLinked(holder) {
			return false, errors.New("PostgreSQL has ended, or its settings have been changed")
		}
		var sent, flushed uint64
		err := p.conn.QueryRow(ctx, `select coalesce(max(sent_lsn) - '0/0', 0), coalesce(max(flush_lsn) - '0/0', 0) from pg_stat_replication
			where application_name = $1 and state = 'streaming' and ($2 = '' or pid in (select active_pid from pg_replication_slots where slot_name = $2))`,
			d.node, l.settings["primary_slot_name"]).Scan(&sent, &flushed)
		if mark == 0 && sent > p.history.began() {
			mark = sent
		}
		if err != nil || mark != 0 && flushed >= mark || time.Since(diagnosed) < moment {
			return mark != 0 && flushed >= mark, err
		}
		diagnosed = time.Now()
		return false, d.diagnose(ctx, p)
	})
}

// diagnose fails if a standby that does not stream yet never will: it needs WAL that neither the primary nor an archive has.
func (d *driver) diagnose(ctx context.Context, p *primary) error {
	if d.server.has(streaming) && d.server.configured()["restore_command"] != "" {
		return os.Remove(d.server.path(streaming))
	}
	beyondArchive := true
	err := d.pool.QueryRow(ctx, `select current_setting('restore_command') = '' or exists (select from pg_stat_activity
		where backend_type = 'startup' and wait_event in ('RecoveryWalStream', 'RecoveryRetrieveRetryInterval'))`).Scan(&beyondArchive)
	if !beyondArchive || err != nil && sqlState(err) != "57P03" {
		return err
	}
	x, err := d.server.extent(ctx)
	if err == nil {
		err = p.checkDescent(x)
	}
	if err == nil {
		_, err = p.fetch(ctx, x.last.end, 0)
	}
	return err
}

// PrepareRebuild gives the hook the directory, the holder's port and the identifier by which to check both. A rewind would take forked
// data for a copy of the holder's up to the end of their common timeline.
func (d *driver) PrepareRebuild(ctx context.Context, holder database.Holder) ([]string, error) {
	// Data that has crashed can be rewound only after a server has run on it and stopped in good order. Otherwise it is copied whole.
	if d.server.awaitStart(ctx) == nil { // That start may have been of the run which crashed.
		_ = d.start(ctx) // Data that cannot be started is copied.
	}
	if err := d.server.awaitStart(ctx); err != nil {
		return nil, fmt.Errorf("it is still starting: %w", err)
	}
	p, err := d.meet(ctx, holder)
	if err != nil {
		return nil, err
	}
	defer p.conn.Close(ctx)
	var seen sight
	looked := false
	err = d.visit(ctx, client.Quorum{}, func(conn session, _ error) (err error) {
		looked = true
		seen, err = d.checkFit(ctx, p, conn)
		return err
	})
	if !looked && !errors.Is(err, errMuddled) {
		seen, err = d.checkFit(ctx, p, nil)
	}
	if err != nil && (!errors.Is(err, database.ErrNeedsRebuild) || errors.Is(err, database.ErrForeign)) {
		return nil, err
	}
	if err := d.guard.Admit(database.Act{Purpose: database.ToRebuild, Token: holder.Token}, seen.Observation); err != nil {
		return nil, err
	}
	return []string{
		"TENURE_DATA_DIR=" + d.server.dir, "TENURE_HOLDER_PORT=" + p.login.keywords["port"], "TENURE_SYSTEM_ID=" + p.system,
		fmt.Sprint("TENURE_FORKED=", seen.Fork != nil),
	}, nil
}
