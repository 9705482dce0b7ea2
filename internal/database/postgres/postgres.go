// Package postgres is the driver for PostgreSQL with streaming replication. It runs on the server's machine, as the server's user.
//
// Five rules keep every confirmed write:
//
//   - The data directory has standby.signal even while the server leads, so whatever starts the server starts a standby.
//   - A standby's synchronous_standby_names is [nobody]. A promotion changes that only once the quorum has the token, so every
//     replica that has helped to confirm a write can be matched by one that has its epoch.
//   - A position is read from the files. Its offset is the end of the WAL (extent.go), and its epoch is the token with which the timeline
//     of the last record was signed (history.go). Data with WAL that no holder wrote has none (observe.go).
//   - A standby is read for a vacancy only once it has stopped receiving (seal.go).
//   - A standby connects only to a primary that has all of its WAL (holder.go).
package postgres

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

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
	log    *slog.Logger
	guard  database.Guard
	pool   *pgxpool.Pool
	server *server
	// quorum is the one that the primary has been given, and is never nil. changing is held while the server is being told of it.
	quorum   atomic.Pointer[client.Quorum]
	changing sync.Mutex
	// reign is that of the last promotion. demoted says that an orderly demotion has ended it, and the server has not been read since.
	reign     atomic.Pointer[reign]
	demoted   atomic.Bool
	link      atomic.Pointer[link]
	idleSince map[string]time.Time // By slot.
	floorless sync.Once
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
	d := &driver{node: c.Node, shard: c.Shard, log: c.Log, guard: c.Guard, server: s}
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

func (d *driver) Close() { d.pool.Close() }

func (d *driver) Processes(context.Context) ([]int, error) {
	if postmaster := d.server.postmaster(); postmaster != 0 {
		return []int{postmaster}, nil
	}
	return nil, fmt.Errorf("no server runs in %s", d.server.dir)
}

// Orphans returns the processes of a server whose postmaster has died. One that is busy does not notice, and may yet commit.
func (d *driver) Orphans() ([]int, error) {
	pids, err := d.server.processes()
	if d.server.postmaster() != 0 {
		return nil, err
	}
	return pids, err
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
			return "", fmt.Errorf("%q cannot be a standby's name: use up to 63 letters, digits and marks of _.:/@-", name)
		}
	}
	if err := (database.Terms{Node: d.node}).CheckQuorum(quorum); err != nil || len(d.confirmers(quorum)) == 0 {
		return "", err
	}
	return `ANY 1 ("` + strings.Join(d.confirmers(quorum), `", "`) + `")`, nil
}

func (d *driver) SetQuorum(ctx context.Context, quorum client.Quorum) error {
	d.changing.Lock()
	defer d.changing.Unlock()
	r := d.reign.Load()
	if r == nil {
		return errNotLeading
	}
	err := d.visit(ctx, quorum, func(conn session, flaw error) error {
		_, err := d.admit(ctx, conn, flaw, database.Act{Purpose: database.ToLead, Token: r.token, Quorum: quorum})
		return err
	})
	if err != nil {
		return err
	}
	return d.setQuorum(ctx, quorum)
}

var errNotLeading = errors.New("the server that was promoted has ended")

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
	if err := d.server.configure(settings{"synchronous_standby_names": names, "tenure.node": d.node, "primary_conninfo": ""}); err != nil {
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
	if r := d.reign.Load(); r == nil || r.postmaster != d.server.postmaster() {
		return errNotLeading
	}
	_, err := commitWith(ctx, d.pool, nil)
	if err == nil && d.changing.TryLock() {
		err = d.restore(ctx)
		d.changing.Unlock()
	}
	if isBusy(err) {
		return fmt.Errorf("%w: %w", database.ErrBusy, err)
	}
	return err
}

// restore puts back what keeps a primary's writes safe. If it may have confirmed some alone, it leads on only once a standby has those.
func (d *driver) restore(ctx context.Context) error {
	if !d.server.has("standby.signal") {
		if err := d.server.pin(); err != nil {
			return err
		}
	}
	d.layFloor(ctx)
	if err := d.dropIdleSlots(ctx); err != nil {
		return err
	}
	quorum := *d.quorum.Load()
	wanted, err := d.standbyNames(quorum)
	if err != nil {
		return err
	}
	var names string
	var weak []string
	var quiet bool
	err = d.pool.QueryRow(ctx, `select current_setting('synchronous_standby_names'), array(select name from pg_settings where source = 'configuration file'
		and (name = 'fsync' or name = 'synchronous_commit' and $1) and setting not in ('on', 'remote_apply')),
		$1 and exists (select from pg_settings where name = 'client_min_messages' and setting = 'error' and source = 'configuration file')`, wanted != "").Scan(&names, &weak, &quiet)
	if quiet { // A warning is all that tells a client that its commit's wait was cancelled.
		err = d.server.configure(settings{"client_min_messages": "warning"})
	}
	if err != nil {
		return err
	}
	for _, name := range weak {
		d.log.Warn("a setting that could lose commits is put back", "setting", name)
		if err := d.server.configure(settings{name: "on"}); err != nil {
			return err
		}
	}
	if names != wanted || !d.server.configured().include(settings{"synchronous_standby_names": wanted}) {
		if err := d.setQuorum(ctx, quorum); err != nil && !errors.Is(err, errNoStandby) {
			return err
		}
	}
	if wanted == "" || len(weak) == 0 && (names == wanted || names == nobody) {
		return nil
	}
	d.log.Warn("commits may have been confirmed without the quorum, whose settings are put back", "synchronous_standby_names", names)
	if _, err := commitWith(ctx, d.pool, d.confirmers(quorum)); err != nil {
		return fmt.Errorf("%w: %w", database.ErrAlone, err)
	}
	return nil
}

func (d *driver) layFloor(ctx context.Context) {
	if err := layFloor(ctx, d.pool); errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EROFS) {
		d.floorless.Do(func() {
			d.log.Warn("ALTER SYSTEM RESET would lift the quorum for a moment; end postgresql.conf with this line", "line", floor, "because", err)
		})
	}
}

// Demote restarts a primary, since PostgreSQL has no other way back to being a standby.
func (d *driver) Demote(ctx context.Context) error {
	reign, postmaster := d.reign.Swap(nil), d.server.postmaster()
	if postmaster != 0 && d.server.isStandby() && (reign == nil || reign.postmaster != postmaster) {
		return nil
	}
	if reign == nil && postmaster != 0 {
		if err := d.checkOwnPrimary(ctx); err != nil {
			return err
		}
	}
	if err := d.server.stop(ctx, postmaster); err != nil {
		return err
	}
	c, _ := d.server.control() // Its state is then none.
	d.demoted.Store(c.State == shutDown)
	if d.server.postmaster() == 0 {
		var standby bool
		if d.pool.QueryRow(ctx, "select pg_is_in_recovery()").Scan(&standby) == nil && !standby {
			return fmt.Errorf("a primary answers at the URL, and is not the server of %s", d.server.dir)
		}
	}
	_ = d.start(ctx) // A server that is down confirms nothing, and Position and Follow report why it is.
	return nil
}

// checkOwnPrimary is for one that we have not promoted. It may be another shard's. One that cannot be seen to be so is stopped.
func (d *driver) checkOwnPrimary(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, moment)
	defer cancel()
	if _, err := d.admit(ctx, d.pool, nil, database.Act{Purpose: database.ToDemote}); errors.Is(err, database.ErrOtherShard) {
		return err
	}
	return nil
}
