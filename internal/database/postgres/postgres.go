// Package postgres is the driver for PostgreSQL with streaming replication. It runs on the server's machine, as the server's user.
//
// Four rules keep every confirmed write:
//
//   - The data directory has standby.signal even while the server leads, so whatever starts the server starts a standby.
//   - A standby's synchronous_standby_names is [nobody]. A promotion changes that only once the quorum has the token, so every
//     replica that has helped to confirm a write can be matched by one that has its epoch.
//   - A standby is read for a vacancy only once it has stopped receiving, and has replayed all that it has.
//   - A standby connects only to a primary whose history of timelines continues its own. See history.go.
package postgres

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/jackc/pgx/v5/pgxpool"

	"tenure/client"
	"tenure/internal/database"
)

// nobody is a standby's name that no member can have.
const nobody = `"no standby yet"`

type driver struct {
	node   string
	shard  string
	login  login
	pool   *pgxpool.Pool
	server *server
	// quorum is the one that the primary has been given, and is never nil. changing is held while the server is being told of it.
	quorum   atomic.Pointer[client.Quorum]
	changing sync.Mutex
	pausing  chan struct{} // It is full while a reading may pause recovery, which another would resume.
	// reign is that of the last promotion. final is where an orderly demotion has ended it, until the server has been read again.
	reign atomic.Pointer[reign]
	final atomic.Pointer[client.Position]
}

type reign struct {
	token      uint64
	postmaster int
}

// Open takes a URL such as postgres:///postgres?host=/run/postgresql&data-dir=DIR&start=COMMAND.
func Open(c database.Config) (database.Database, error) {
	query := c.URL.Query()
	s, err := newServer(c.Node, query.Get("data-dir"), query.Get("start"), c.Log)
	if err != nil {
		return nil, err
	}
	query.Del("data-dir")
	query.Del("start")
	d := &driver{node: c.Node, shard: c.Shard, server: s, pausing: make(chan struct{}, 1)}
	d.quorum.Store(new(client.Quorum))
	if d.login, err = loginOf(c.URL, query); err != nil {
		return nil, err
	}
	if d.pool, err = d.login.pool(); err != nil {
		return nil, err
	}
	return d, nil
}

func (d *driver) DemotesByRestarting() {}

func (d *driver) IsBlank() bool { return d.server.isBlank() }

func (d *driver) Close() { d.pool.Close() }

func (d *driver) Processes(context.Context) ([]int, error) { return d.server.family() }

func (d *driver) Verify(ctx context.Context, quorum client.Quorum) error {
	if _, err := d.standbyNames(quorum); err != nil {
		return err
	}
	var superuser bool
	if err := d.pool.QueryRow(ctx, "select current_setting('is_superuser')::bool").Scan(&superuser); err != nil {
		return err
	}
	if !superuser {
		return unsuitable("the URL's user must be a superuser")
	}
	var dir, flaw string
	err := d.pool.QueryRow(ctx, `select current_setting('data_directory'), coalesce(min(case
		when name = 'server_version_num' and setting::int < 140000 then 'PostgreSQL must be of version 14 or later'
		when name = 'hot_standby' and setting = 'off' or name = 'fsync' and setting = 'off' then name || ' must be on'
		when name = 'max_wal_senders' and setting::int < 2 * $2 + 2 then name || ' must be at least ' || 2 * $2 + 2
		when name = 'synchronous_commit' and $1 and setting not in ('on', 'remote_apply') then 'under a quorum, synchronous_commit must be on or remote_apply'
		when name in ('synchronous_standby_names', 'primary_conninfo') and source = 'command line' then name || ' must not be on the command line'
		when name = 'primary_slot_name' and setting <> '' then 'primary_slot_name must be empty, since the next primary will lack the slot'
		end), '') from pg_settings`, quorum.Copies > 1, len(quorum.Members)).Scan(&dir, &flaw)
	switch {
	case err != nil:
		return err
	case !sameFile(dir, d.server.dir):
		return unsuitable("the server at the URL has its data in %s, and data-dir is %s", dir, d.server.dir)
	case flaw != "":
		return unsuitable("%s", flaw)
	}
	return nil
}

func unsuitable(format string, args ...any) error {
	return fmt.Errorf("%w: %s", database.ErrUnsuitable, fmt.Sprintf(format, args...))
}

// plainName matches those that PostgreSQL keeps as they are in an application_name, and that need no escape.
var plainName = regexp.MustCompile(`^[\w.:/@-]{1,63}$`)

// confirmers are the standbys of which one must have each write. There are none if the primary's own copy is enough.
func (d *driver) confirmers(quorum client.Quorum) []string {
	others := slices.DeleteFunc(slices.Clone(quorum.Members), func(name string) bool { return name == d.node })
	if quorum.Copies <= len(quorum.Members)-len(others) {
		return nil
	}
	return others
}

// standbyNames is the synchronous_standby_names that keeps a quorum while this node leads.
func (d *driver) standbyNames(quorum client.Quorum) (string, error) {
	for _, name := range append([]string{d.node}, quorum.Members...) {
		if !plainName.MatchString(name) {
			return "", unsuitable("%q cannot be a standby's name: use up to 63 letters, digits and marks of _.:/@-", name)
		}
	}
	confirmers := d.confirmers(quorum)
	switch {
	case len(confirmers) == 0:
		return "", nil
	case quorum.Copies > 2 || !slices.Contains(quorum.Members, d.node):
		return "", unsuitable("a quorum must have this node among its members, and at most 2 copies: " +
			"PostgreSQL counts connections, so a standby that has reconnected could count twice")
	}
	return `ANY 1 ("` + strings.Join(confirmers, `", "`) + `")`, nil
}

func (d *driver) SetQuorum(ctx context.Context, quorum client.Quorum) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	return d.setQuorum(ctx, quorum)
}

func (d *driver) setQuorum(ctx context.Context, quorum client.Quorum) error {
	names, err := d.standbyNames(quorum)
	if err != nil {
		return err
	}
	var before string
	if err := d.pool.QueryRow(ctx, "show synchronous_standby_names").Scan(&before); err != nil {
		return err
	}
	if before == nobody { // No write may be confirmed until the quorum has the token.
		if _, err := commitWith(ctx, d.pool, d.confirmers(quorum)); err != nil {
			return err
		}
	}
	d.quorum.Store(&quorum)
	if err := d.server.configure(settings{"synchronous_standby_names": names}); err != nil {
		return err
	}
	// Each process reloads by itself, and a standby counts for as long as its sender thinks so.
	err = await(ctx, d.pool, `select current_setting('synchronous_standby_names') = $1 and not exists (select from pg_stat_replication
		where sync_priority > 0 and strpos(lower($1), '"' || lower(application_name) || '"') = 0 and state = 'streaming')`, names)
	if err == nil && before == "" && names != "" { // Commits begin to wait only when the checkpointer has reloaded, as it does before a checkpoint.
		_, err = d.pool.Exec(ctx, "checkpoint")
	}
	return err
}

// Check writes, so that it notices a disk that has hung. It also lets commits through once a standby follows, if none did in the promotion.
func (d *driver) Check(ctx context.Context) error {
	if _, err := commitWith(ctx, d.pool, nil); err != nil || !d.changing.TryLock() {
		return err
	}
	defer d.changing.Unlock()
	quorum := *d.quorum.Load()
	wanted, err := d.standbyNames(quorum)
	if err != nil {
		return err
	}
	var names string
	err = d.pool.QueryRow(ctx, "show synchronous_standby_names").Scan(&names)
	switch {
	case err != nil || names == wanted:
		return err
	case names != nobody:
		return errors.New("synchronous_standby_names has been changed, and no longer keeps the quorum; leave it to tenure hold")
	}
	if err := d.setQuorum(ctx, quorum); !errors.Is(err, errNoStandby) {
		return err
	}
	return nil
}

// Demote restarts a primary, since PostgreSQL has no other way back to being a standby.
func (d *driver) Demote(ctx context.Context) error {
	reign, postmaster := d.reign.Swap(nil), d.server.postmaster()
	if err := d.server.stopUnlessStandby(ctx); err != nil {
		return err
	}
	// A shutdown's last record is its checkpoint. A replica is always at the end of a record, so one that is past its start has all of it.
	const shutDown = 1
	if c, err := d.server.control(); err == nil && c.State == shutDown && reign != nil && reign.postmaster == postmaster {
		d.final.Store(&client.Position{Epoch: reign.token, Offset: c.Checkpoint + 1})
	}
	if d.server.postmaster() == 0 {
		var standby bool
		if d.pool.QueryRow(ctx, "select pg_is_in_recovery()").Scan(&standby) == nil && !standby {
			return fmt.Errorf("a primary answers at the URL, and is not the server of %s", d.server.dir)
		}
		_ = d.server.configure(settings{"synchronous_standby_names": nobody}) // In case somebody removes standby.signal. It may have no data.
	}
	_ = d.server.start() // A server that is down confirms nothing, and Position and Follow report why it is.
	return nil
}
