//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
)

// adoptCommand is the one way round the argument. Whatever the nodes have promised, and whatever is lost by it,
// this node's data is the database from now on.
type adoptCommand struct {
	Tenure tenureFlags `embed:""`
	Yes    bool        `help:"Do it. Without this, adopt only says what would be lost."`
}

// adoptTime is enough for a holder that cannot be promoted to give up, or for a dead one's lease to run out.
const adoptTime = 70 * time.Second

func (c *adoptCommand) run(ctx context.Context, n *node) (err error) {
	leave, err := occupy(ctx)
	if err != nil {
		return err
	}
	defer leave()
	ours, err := n.claimedCharter(c.Tenure.Shard)
	if err != nil {
		return err
	}
	if err := n.checkAdoptable(ctx); err != nil {
		return err
	}
	// With no state file, since the Tenure that one names may be what has been lost.
	if n.tenure, err = c.Tenure.dial(n, ""); err != nil {
		return err
	}
	defer n.tenure.close()
	old, err := n.tenure.ledger(ctx)
	if err != nil && !errors.Is(err, errNoCharter) {
		return err
	}
	if err := errors.Join(old.checkKinship(ours), n.tenure.checkName(ctx)); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, n.halt(context.Background(), fast)) }()
	if err := n.sayWhatIsLost(ctx, ours, old); err != nil {
		return err
	}
	if !c.Yes {
		return errors.New("nothing has been adopted: give --yes to go ahead")
	}
	for _, peer := range n.Peers {
		if there, _ := holdingOf(ctx, peer); there.leads {
			return fmt.Errorf("%s is a primary: stop it first", peer)
		}
	}
	if err := n.adopt(ctx, ours, old); err != nil {
		return err
	}
	if err := c.Tenure.forgetIfLost(ctx, n); err != nil {
		return err
	}
	fmt.Printf("Adopted. Now start tenure-postgres run on all three. Commits begin when one of the others has caught up with %s.\n", n.Name)
	return nil
}

func (n *node) checkAdoptable(ctx context.Context) error {
	tablespaces, _ := filepath.Glob("data/pg_tblspc/*") // The pattern is well formed.
	switch {
	case !exists(dataDir):
		return fmt.Errorf("move the database to %s", filepath.Join(n.Dir, dataDir))
	case exists(rewindingFile):
		return errors.New("a rewind has left this data in pieces: adopt another node's")
	case exists("data/recovery.signal"):
		return errors.New("this data is being restored: let PostgreSQL finish that, and then stop it")
	case len(tablespaces) > 0:
		return errors.New("this database has tablespaces, which tenure-postgres cannot clone")
	case !isFile(settingsFile) || !isFile("data/pg_hba.conf"):
		return errors.New("copy postgresql.conf, pg_hba.conf, pg_ident.conf and whatever they include into the data directory")
	}
	if err := n.checkOurs(ctx); err != nil {
		return err
	}
	return n.checkStandbyWouldServe(ctx)
}

// isFile is false of a link, which a clone would not have.
func isFile(path string) bool {
	info, err := os.Lstat(path)
	return err == nil && info.Mode().IsRegular()
}

var minimalWAL = regexp.MustCompile(`wal_level setting: +minimal`)

// checkStandbyWouldServe is done while the data can still be started as it was.
func (n *node) checkStandbyWouldServe(ctx context.Context) error {
	control, err := n.tool(ctx, "pg_controldata", dataDir)
	if err != nil {
		return err
	}
	hot, err := n.tool(ctx, "postgres", "-C", "hot_standby", "-D", dataDir)
	switch {
	case err != nil:
		return fmt.Errorf("there is a mistake in the settings: %w", err)
	case string(hot) != "on":
		return errors.New("set hot_standby = on")
	case minimalWAL.Match(control):
		return errors.New("set wal_level = replica, and start and stop PostgreSQL once")
	}
	return nil
}

// checkKinship refuses what can only be the wrong --shard.
func (c charter) checkKinship(ours charter) error {
	shared := slices.ContainsFunc(c.Members, func(member string) bool { return slices.Contains(ours.Members, member) })
	if c.hasOtherData(ours) && !shared {
		return fmt.Errorf("shard %s belongs to another database, on other nodes. Give each database its own --shard", c.Shard)
	}
	return nil
}

// A holding is what a node has. Its history is nil unless all of its WAL is known to have been written under tokens.
type holding struct {
	database uint64
	history  history
	end      lsn
	leads    bool
}

const nothingLost = "it has no commit that this node lacks"

// lacks says what h lacks of another's WAL.
func (h holding) lacks(other holding) string {
	switch {
	case other.database != h.database:
		return fmt.Sprintf("ALL that it has is lost, since that is another database, %d", other.database)
	case h.history == nil || other.history == nil:
		return fmt.Sprintf("whatever it has that this copy lacks is lost. The two cannot be compared; its WAL ends at %v", other.end)
	}
	ours, theirs := h.history.positionAt(h.end), other.history.positionAt(other.end)
	switch {
	case ours.covers(theirs):
		return nothingLost
	case ours.Reign == theirs.Reign:
		return fmt.Sprintf("%d bytes of its WAL are LOST, from %v to %v", theirs.End-ours.End, ours.End, theirs.End)
	}
	return fmt.Sprintf("all that was committed under token %d is LOST, and perhaps more. Its WAL ends at %v", theirs.Reign, theirs.End)
}

// sayWhatIsLost asks each peer, and goes by its mark if it does not answer or has gone back.
func (n *node) sayWhatIsLost(ctx context.Context, ours charter, old ledger) error {
	here, err := n.measure(ctx, ours)
	if err != nil {
		return err
	}
	fmt.Printf("This would make the data of %s the truth for shard %s: database %d", n.Name, ours.Shard, ours.Database)
	if here.history != nil {
		fmt.Printf(", whose WAL ends at %v under token %d", here.end, here.history.last().Token)
	}
	fmt.Println(".")
	addresses := slices.Concat(ours.Members, old.Members)
	slices.Sort(addresses)
	for _, address := range slices.Compact(addresses) {
		var there holding
		err := errNotRunning
		if address != n.Address {
			there, err = holdingOf(ctx, address)
		}
		if err == nil {
			fmt.Printf("  %s answers: %s.\n", address, here.lacks(there))
		}
		m, marked := old.Marks[address]
		switch lost := here.lacks(holding{database: old.Database, history: history{{Token: m.Reign}}, end: m.End}); {
		case lost == nothingLost && (err == nil || address == n.Address): // It has spoken for itself.
		case marked:
			fmt.Printf("  %s was last recorded at %s, and of later commits nothing is known. As of then, %s.\n", address, m.At.Format(time.DateTime+" MST"), lost)
		case err != nil && address != n.Address:
			fmt.Printf("  %s does not answer, and Tenure has no record of it: whatever it has beyond this data is lost.\n", address)
		}
	}
	fmt.Println("Unlogged tables are emptied, as at every failover.\nThe other nodes delete nothing. Data that cannot follow this node's is renamed to kept-TIME, beside a new clone.")
	return nil
}

// measure finds the end of a member's WAL. Any other data is left untouched until the operator has said yes.
func (n *node) measure(ctx context.Context, ours charter) (holding, error) {
	if _, err := knownHistory(); err != nil || !exists(charterFile) || !exists(promiseFile) {
		return holding{database: ours.Database}, nil
	}
	h, end, err := n.settle(ctx)
	return holding{database: ours.Database, history: h, end: end}, err
}

// holdingOf asks a server of any charter.
func holdingOf(ctx context.Context, address string) (h holding, err error) {
	s := session{address: address, anyCharter: true}
	defer s.close()
	var database int64
	var past string
	const query = `select system_identifier,
		coalesce((select pg_read_file('pg_wal/' || max(name)) from pg_ls_waldir() where name like '%.history'), ''),
		not pg_is_in_recovery(), ` + walEnd + ` from pg_control_system()`
	if err := s.ask(ctx, query, &database, &past, &h.leads, &h.end); err != nil {
		return h, err
	}
	h.database = uint64(database)
	h.history, _ = parseHistory(past) // It is nil if that fails.
	return h, nil
}

// adopt can be run again if it is cut short. Tenure's ledger changes in one step, and only after the server has been seen to work.
func (n *node) adopt(ctx context.Context, ours charter, old ledger) error {
	signed, _, err := signedCharter()
	if err != nil {
		return err
	}
	if err := errors.Join(n.takeOver(ctx), signed.orElse(ours).sign()); err != nil {
		return err
	}
	h, _, err := n.settle(ctx)
	if err != nil {
		return err
	}
	ours.Adopted = slices.MaxFunc([]time.Time{time.Now().UTC(), old.Adopted.Add(1), signed.Adopted.Add(1)}, time.Time.Compare)
	ctx, cancel := context.WithTimeout(ctx, adoptTime)
	defer cancel()
	if err := n.checkReplication(ctx); err != nil {
		return err
	}
	err = n.tenure.record(ctx, func(token uint64) ledger {
		ours.Base = max(token, h.last().Token) - token // So every later token is above those in the history.
		return ledger{charter: ours, Sole: n.Address, revision: old.revision}
	})
	if err != nil {
		return fmt.Errorf("record the adoption: %w", err)
	}
	if err := errors.Join(save(promiseFile, promise{}), replace(soleFile, nil), clearDoubt()); err != nil {
		return err
	}
	return errors.Join(remove(ledgerFile), ours.sign())
}

func (c charter) orElse(d charter) charter {
	if c.Shard == "" {
		return d
	}
	return c
}

// takeOver prepares data that has had a life of its own. It may have been a primary with no token, and so the
// tokens in its history no longer say whose WAL it has. Without them, the other nodes are cloned.
func (n *node) takeOver(ctx context.Context) error {
	if _, err := knownHistory(); err == nil && isOriginal() {
		return nil
	}
	if err := n.halt(ctx, fast); err != nil {
		return err
	}
	if exists(promiseFile) { // Should we fail from here on, it must not count.
		if err := doubt("an adoption was begun"); err != nil {
			return err
		}
	}
	if err := dropOverrides(ownSettings); err != nil {
		return err
	}
	files, _ := filepath.Glob(walDir + "/*.history") // The pattern is well formed.
	for _, file := range files {
		var timeline int
		past, err := os.ReadFile(file)
		if _, unnamed := fmt.Sscanf(filepath.Base(file), "%08X", &timeline); err != nil || unnamed != nil {
			return errors.Join(err, unnamed)
		}
		if err := replace(file, []byte(withoutTokens(string(past), timeline))); err != nil {
			return err
		}
	}
	if !exists(promiseFile) {
		return nil
	}
	return save(promiseFile, promise{}) // The last was about other WAL.
}

// checkReplication finds out now what the other nodes would when they came to clone this one.
func (n *node) checkReplication(ctx context.Context) error {
	conn, err := pgconn.Connect(ctx, conninfo(n.Address)+"&replication=true")
	if err != nil {
		return fmt.Errorf("pg_hba.conf must let %s replicate from each node's address: %w", superuser(), err)
	}
	return conn.Close(ctx)
}
