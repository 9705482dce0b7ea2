// Package database says what `tenure hold` needs of one replica of a shard. Its shell hooks are one implementation, and each driver in the
// directories below is another. A driver does not install, clone, back up or proxy. To add one, implement [Database] in a new directory,
// and give its URL's scheme to drivers.Open.
//
// A driver runs inside `tenure hold`, and has no way of its own to stop the database by force. If Demote fails or is late, or
// `tenure hold` dies or freezes, the processes that it has named are killed. Two rules make that enough:
//
//   - The database never starts as a primary, whether it was killed while it led or while it was being promoted.
//   - A promotion does its work over one connection, so that it cannot go on in a database that has been killed and restarted.
//
// A driver observes, and does not judge. Before it reads a position, promotes, demotes or follows, it makes an [Observation] over the
// connection that will act, and changes nothing unless its [Guard] admits that. What it cannot see, it reports as unknown.
package database

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/url"
	"strings"

	"tenure/client"
)

// A Database is one node's replica of one shard. Each method returns soon after its ctx ends, even if the database hangs.
//
// Promote, Demote and Follow never run beside one another, nor beside a Position that is for a vacancy. The others may be
// called at any time. No error has a password in it.
type Database interface {
	// Observe looks at the replica afresh, given the quorum that the shard is to have, which may be zero. It changes no data and no role,
	// starts nothing, and is cheap, since it is called every few seconds. If the server is down, it fails, and still fills in what the
	// files show. A login that is refused matches [ErrUnsuitable].
	Observe(ctx context.Context, quorum client.Quorum) (Observation, error)

	// Processes returns the ids of the processes on this machine without which the database cannot lead. The end of the oldest counts as
	// the database's death. Unless there is only one, it is called with each Check.
	Processes(ctx context.Context) ([]int, error)

	// Position covers all that the replica has received, counts only what a holder wrote, and is never lower after a restart unless writes
	// were lost. It works on a primary too. If the shard is vacant, the replica first stops receiving, until the next Follow. It ends in
	// bounded time: a replica that is stuck gives what it has applied, and the rest as unsure.
	Position(ctx context.Context, vacant bool) (client.Position, error)

	// Promote stores the token and the shard's name in the replicated data, and only then lets the database take other writes. It may be
	// called again with the same token, after a Demote. If ctx ends first, the database is killed.
	Promote(ctx context.Context, p Promotion) error

	// Check succeeds while the database leads, has its token, and can commit and log a write. It restores whatever the driver has set and
	// somebody has undone. It is called twice a second, and must not fail for want of standbys. An error that matches [ErrBusy] is waited
	// out, one that matches [ErrUnsafe] ends the reign at once, and any other does so if it recurs.
	Check(ctx context.Context) error

	// SetQuorum returns once the primary confirms no write that the quorum lacks. A zero quorum has it wait for no standby. `tenure hold`
	// tells the cluster before or after, as safety requires.
	SetQuorum(ctx context.Context, quorum client.Quorum) error

	// Demote returns nil once the database confirms no more writes, which is also so if it does not run. It ends every session that could
	// write, and waits until those have gone. It leaves a standby alone.
	// Standbys should still be able to fetch what it has, and its Position is read next.
	Demote(ctx context.Context) error

	// Follow returns nil once the replica receives from the holder. It is called at the grant, when the holder may not have been promoted
	// yet, and again after any error, restart or vacancy. It is cheap, and disturbs nothing, if the replica already follows. Its ctx ends
	// as soon as there is something else to do. It fails if the link has gone silent. It connects no replica that may have forked, since
	// that would confirm writes which it cannot keep.
	Follow(ctx context.Context, holder Holder) error

	// PrepareRebuild returns nil only if it has just shown that the data is missing, or is a copy of this holder's shard, and that the guard
	// admits [ToRebuild]. It returns what the rebuild hook needs in its environment to find that very data, as NAME=VALUE.
	PrepareRebuild(ctx context.Context, holder Holder) (env []string, err error)

	// Close lets go of the connections, and leaves the database as it is.
	Close()
}

// A Restarter is a Database whose Demote stops a primary and starts it again as a standby, with all that it has confirmed.
type Restarter interface {
	DemotesByRestarting()
}

// A Saver is a Database that may stop answering while it writes out data that it has nowhere else on its disk.
type Saver interface {
	// IsSaving reports whether it is getting on with that. It then keeps its lease, and is not killed.
	IsSaving(ctx context.Context) bool
}

// A Copier is a Database that has no Position while its data is missing, or is a copy that needs more from a holder.
type Copier interface {
	// IsBlank reports whether the data is missing, or is another replica's with which this one has confirmed nothing. A quorum then
	// counts the replica as one that has lost its disk. It disturbs no rebuild.
	IsBlank() bool
}

var (
	// ErrUnsuitable means that the database is set up in a way that could lose writes or make two primaries. The error says what to change.
	ErrUnsuitable = errors.New("the database is not set up for tenure hold")
	// ErrOtherShard means that the data has been led under another name, under which its other replicas may still be.
	ErrOtherShard = errors.New("its data is that of another shard")
	// ErrBehind is Promote's refusal of a database that has lost writes since it offered its position.
	ErrBehind = errors.New("the database is behind the position at which it was chosen")
	// ErrNeedsRebuild is returned by Follow if no later try can succeed with the data that the replica has.
	ErrNeedsRebuild = errors.New("the replica cannot follow the holder, and needs a rebuild")
	// ErrForked means that the data has, or may have, what no holder wrote. It neither leads nor counts for a quorum.
	ErrForked = fmt.Errorf("%w: its data is not only what the shard's holders wrote", ErrNeedsRebuild)
	// ErrForeign means that nothing shows the data to be this shard's. Only an operator may erase it.
	ErrForeign = fmt.Errorf("%w: its data is not known to be this shard's, and is left alone", ErrNeedsRebuild)
	// ErrUnknown means that the driver could not see whose the data is.
	ErrUnknown = errors.New("it is not yet known whose data it has")
	// ErrBusy is Check's word for a database that is alive, and too busy to be checked.
	ErrBusy = errors.New("the database is busy")
	// ErrAlone is Check's word for a primary that may have confirmed writes which no standby has, and can still say how far it got. It is
	// demoted at once, and the shard waits for its last position.
	ErrAlone = errors.New("the database may have confirmed writes that no standby has")
	// ErrUnsafe is Check's word for a primary that may confirm writes which a failover would lose. It is killed, and has no last position.
	ErrUnsafe = errors.New("the database may confirm writes that its standbys cannot get")
)

// Config is what a driver is opened with. Opening makes no connection, since the database may be down.
type Config struct {
	// URL may have a password, so log only its Redacted form.
	URL *url.URL
	// Node is the name that this replica has among a quorum's members.
	Node, Shard string
	Log         *slog.Logger
	// Guard is never nil in a driver. drivers.Open gives one that has none the shard's [Terms].
	Guard Guard
}

// Terms returns those of the shard.
func (c Config) Terms() Terms {
	return Terms{Node: c.Node, Shard: c.Shard, RenamedFrom: c.URL.Query().Get(RenamedFrom)}
}

// RenamedFrom is the setting of any driver's URL that lets a shard take over another's data.
const RenamedFrom = "renamed-from"

// A Promotion is the order to lead.
type Promotion struct {
	Token uint64
	// Offered is the position at which the database was chosen.
	Offered client.Position
	// Quorum must be in force, as after SetQuorum, before the first write is confirmed.
	Quorum client.Quorum
	// Held fails once the lease has ended. Unlike a context, it is right even just after this process was frozen.
	Held func() error
}

// Admit is the check that every promotion must pass, after the guard's. A driver connects, reads the position over that connection, and changes nothing unless
// this returns nil. A database that was killed and lost writes before the connection was made is then refused. One that is killed later
// breaks the connection, and so the promotion.
func (p Promotion) Admit(present client.Position) error {
	if present.Epoch < p.Offered.Epoch || present.Epoch == p.Offered.Epoch && present.Offset < p.Offered.Offset {
		return ErrBehind
	}
	return p.Held()
}

// A Holder is the node that has been granted the shard.
type Holder struct {
	client.Route
	// Quorum is the one in this node's settings for the shard.
	Quorum client.Quorum
}

// HostPort returns where the holder's database is. A node with several databases has an address with no port, and then all of
// a shard's replicas listen on the same one.
func (h Holder) HostPort(ownPort string) (host, port string) {
	if host, port, err := net.SplitHostPort(h.Address); err == nil {
		return host, port
	}
	return strings.Trim(h.Address, "[]"), ownPort
}
