package postgres

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgproto3"

	"tenure/internal/database"
	"tenure/internal/network/lookup"
	"tenure/internal/process/plainfile"
)

// A primary is the holder's server, once it has stored its token.
type primary struct {
	login    login
	conn     *pgx.Conn
	system   string
	timeline uint32
	history  history
}

// Follow returns once the holder says that this standby has caught up.
func (d *driver) Follow(ctx context.Context, holder database.Holder) error {
	starting := d.server.start()
	if starting != nil && !errors.Is(starting, errNoData) {
		return starting
	}
	host, port := holder.HostPort(d.login.keywords["port"])
	p := &primary{login: d.login.with(settings{"host": host, "port": port})}
	var err error
	if p.conn, err = p.login.replicate(ctx); err != nil {
		return err
	}
	defer p.conn.Close(ctx)
	if err := p.awaitPromotion(ctx, holder.Token); err != nil {
		return fmt.Errorf("wait for the promotion of %s: %w", holder.Node, err)
	}
	if err := d.checkDescent(p); err != nil {
		return err
	}
	if err := d.connectTo(ctx, p); err != nil {
		return err
	}
	told := 0
	return until(ctx, func() (streams bool, err error) {
		// A server that was starting may have read its settings before they changed, and had no id yet by which to be told.
		if pid := d.server.postmaster(); pid != 0 && pid != told {
			told, _ = pid, syscall.Kill(pid, syscall.SIGHUP) // It may have ended.
		}
		err = p.conn.QueryRow(ctx, "select exists (select from pg_stat_replication where application_name = $1 and state = 'streaming' and sent_lsn - '0/0' > $2)",
			d.node, p.began()).Scan(&streams)
		if err == nil {
			err = d.server.start()
		}
		if err == nil && !streams {
			err = d.diagnose(ctx, p)
		}
		return streams && d.server.postmaster() != 0, err
	})
}

// awaitPromotion waits for the token, so that no replica is rebuilt to match a server which is not the holder's.
func (p *primary) awaitPromotion(ctx context.Context, token uint64) (err error) {
	if err := await(ctx, p.conn, "select not pg_is_in_recovery()"); err != nil {
		return err
	}
	err = until(ctx, func() (bool, error) {
		stored, err := epoch(ctx, p.conn)
		return stored == token, err
	})
	if err != nil {
		return err
	}
	if p.system, p.timeline, err = identify(ctx, p.conn); err != nil {
		return err
	}
	return p.conn.QueryRow(ctx, "select pg_read_file($1)", fmt.Sprintf("pg_wal/%08X.history", p.timeline)).Scan(&p.history)
}

// began returns the offset at which the primary's own timeline begins.
func (p *primary) began() (offset uint64) {
	for _, e := range p.history.endings() {
		offset = e.offset
	}
	return offset
}

func needsRebuild(format string, args ...any) error {
	return fmt.Errorf("%w: %s", database.ErrNeedsRebuild, fmt.Sprintf(format, args...))
}

// checkDescent fails unless the primary has the same database as this replica, and a history that continues the replica's. PostgreSQL's own
// check would let some forks through: see history.go.
func (d *driver) checkDescent(p *primary) error {
	c, err := d.server.control()
	if errors.Is(err, errNoData) {
		return needsRebuild("%v", err)
	} else if err != nil {
		return err
	}
	if fmt.Sprint(c.System) != p.system { // A rebuild could destroy a database that has been given another's shard by mistake.
		return fmt.Errorf("the holder has another database: its system identifier is %s, and that of %s is %d", p.system, d.server.dir, c.System)
	}
	_, known, err := d.server.timelines()
	if err != nil {
		return err
	}
	own, err := d.server.history(known)
	if err == nil && !p.history.continues(own) {
		return needsRebuild("its timeline %d is not in the holder's history", known)
	}
	return err
}

// connectTo gives the standby the primary's addresses too, since PostgreSQL would wait for a name server that is down.
func (d *driver) connectTo(ctx context.Context, p *primary) error {
	host := p.login.keywords["host"]
	ips, err := lookup.System.Host(ctx, host)
	if err != nil {
		return err
	}
	more := settings{
		"application_name": d.node, "connect_timeout": "2",
		"host": strings.Join(slices.Repeat([]string{host}, len(ips)), ","), "hostaddr": strings.Join(slices.Sorted(slices.Values(ips)), ","),
	}
	if password := p.conn.Config().Password; password != "" {
		more["passfile"] = d.server.path("pgsql_tmp.tenure") // Backups leave out a file with that prefix.
		line := "*:*:*:*:" + strings.NewReplacer(`\`, `\\`, `:`, `\:`).Replace(password) + "\n"
		if err := plainfile.Write(more["passfile"], []byte(line), 0o600); err != nil {
			return err
		}
	}
	return d.server.receiveFrom(p.login.with(more).conninfo())
}

// diagnose fails if a standby that does not stream yet never will.
func (d *driver) diagnose(ctx context.Context, p *primary) error {
	var replayed uint64
	var paused, waits bool
	err := d.pool.QueryRow(ctx, "select pg_is_wal_replay_paused(), exists (select from "+recovery+" and "+starved+"), pg_last_wal_replay_lsn() - '0/0'").Scan(&paused, &waits, &replayed)
	if paused { // A reading that was cut short may have left it so.
		_, err = d.pool.Exec(ctx, "select pg_wal_replay_resume()")
	}
	if err == nil && waits {
		err = d.checkFork(ctx, p, replayed)
	}
	if isAway(err) && !errors.Is(err, database.ErrNeedsRebuild) {
		return nil
	}
	return err
}

func (d *driver) checkFork(ctx context.Context, p *primary, replayed uint64) error {
	conn, err := d.login.replicate(ctx)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	_, own, err := identify(ctx, conn)
	if err != nil {
		return err
	}
	next := p.timeline
	for _, e := range slices.Backward(p.history.endings()) {
		if e.timeline == own && replayed > e.offset {
			return needsRebuild("it has %d bytes of WAL that the holder lacks", replayed-e.offset)
		} else if replayed < e.offset {
			next = e.timeline
		}
	}
	return p.checkHasWAL(ctx, next, replayed)
}

// checkHasWAL asks for the WAL as the standby does. A list of files would not show what an archive has had renamed.
func (p *primary) checkHasWAL(ctx context.Context, timeline uint32, offset uint64) error {
	conn, err := p.login.replicate(ctx)
	if err != nil {
		return err
	}
	defer conn.PgConn().Conn().Close()
	wire := conn.PgConn().Frontend()
	wire.SendQuery(&pgproto3.Query{String: fmt.Sprintf("START_REPLICATION %X/%X TIMELINE %d", offset>>32, uint32(offset), timeline)})
	for err = wire.Flush(); err == nil; {
		var message pgproto3.BackendMessage
		message, err = conn.PgConn().ReceiveMessage(ctx)
		switch message := message.(type) {
		case *pgproto3.CopyData:
			return nil
		case *pgproto3.ErrorResponse:
			const undefinedFile = "58P01"
			if message.Code == undefinedFile {
				return needsRebuild("%s on the holder; raise wal_keep_size to keep more", message.Message)
			}
			return nil
		}
	}
	return err
}
