// Package system is what the lab asks of a system under test. The lab owns the processes, the clock,
// the load and the faults. A driver keeps leases in the system's own way, and turns each request into
// the system's calls, and its answers back.
//
// A driver is a program of its own that passes its [System] to lab.Main. That program is run again
// for each process of the fleet, so a System is made afresh in each, from the same [Settings].
package system

import (
	"context"
	"net/netip"
	"os/exec"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/workload"
)

// A Driver is a kind of system.
type Driver struct {
	// Name is what --system calls it.
	Name string
	// Open makes the system for one process of a run.
	Open func(Settings) (System, error)
	// Serve is what the program does when its first argument is "serve". It gets all the
	// arguments, and returns the exit code. With process.Self, it lets a driver be its own server.
	Serve func(args []string) int
	// Hollow means that its server only echoes, so that there is nothing to judge.
	Hollow bool
	// Replicates means that its nodes are [Replicated].
	Replicates bool
}

// Settings are what every process of a run is told.
type Settings struct {
	Workload *workload.Workload
	// Districts are the plan's. Shards must be named so that a router can follow any one of them.
	Districts []int32
	// Dir is shared by the run's processes on one machine, and removed at the end.
	Dir string
	// Program is the server's program, if the user named one.
	Program string
	// Next is the program of a server that is started with `build: next`.
	Next string
	// Style picks one of the system's ways of keeping leases, if it has several.
	Style string
	// Authority is the directory of a certificate authority, or empty for plain text.
	Authority string
	// Linger is how long to hold each phase of a reshape. It is zero unless an event aims at one.
	Linger time.Duration
	// Voters are the addresses with which nodes start.
	Voters []string
	// Discovery is the outside source that lists the voters: file:PATH, with an address on each
	// line, or anything else that client.ParseSource takes. It may be empty.
	Discovery string
}

// A System is a coordinator under test. It is used concurrently.
type System interface {
	// Command returns what starts the server. It is asked again at each start.
	Command(Server) (*exec.Cmd, error)
	// Hear reads a line that a server has logged.
	Hear(line []byte) Sign
	// Found makes a cluster of the first voters, which are running and answer Describe.
	Found(context.Context, []Server) error
	// Dial returns the lab's own contact with one server, without waiting for a connection.
	Dial(address string) (Contact, error)
	// Connect makes one life of one node, on connections of its own, without waiting for them.
	Connect(Host) (Node, error)
}

// A Server is where one server lives.
type Server struct {
	Name string
	// Address is for nodes. It and the next two ports are the server's. Its connections to other
	// servers must come from the same IP address, or else cuts miss them.
	Address netip.AddrPort
	// Other servers must be told Peer, and this one must listen for them on PeerListen. Peer is the
	// port after Address. The two differ when the lab relays between them.
	Peer, PeerListen netip.AddrPort
	DataDir          string
	// RunsNext means that it is to run Settings.Next.
	RunsNext bool
}

// Addresses returns the address for nodes of each server.
func Addresses(servers []Server) (all []netip.AddrPort) {
	for _, s := range servers {
		all = append(all, s.Address)
	}
	return all
}

// A Sign is what a line of a server's log gives away. The zero Sign is nothing.
type Sign struct {
	// Elected is the term in which the server has just become leader.
	Elected uint64
	// Fetching means that it has begun to receive state.
	Fetching bool
	// Entered and Left name the change whose joint configuration it has just appended, or ended.
	Entered, Left Change
}

// A Change names one reshape. It is never zero.
type Change uint64

// A Contact is a connection to one server. Nothing sent on it is redirected or tried again.
type Contact interface {
	// Describe returns the server's account of itself. The lab fills in At and Server.
	Describe(context.Context) (Description, error)
	// Probe reads op's key at this server, and fills in its answer.
	Probe(ctx context.Context, op *history.Op)

	// The rest are sent to the latest known leader, and again after any error but a *Refused.

	// Reshape asks for a change to these voters, or attaches to the same change in flight. It returns
	// zero if there is nothing left to do.
	Reshape(ctx context.Context, voters []Server) (Change, error)
	// Outcome returns history.Done, history.Cancelled, or nothing while the change is in flight. It is
	// polled, so a system that reshapes in several steps can take the next one here.
	Outcome(context.Context, Change) (history.Stage, error)
	// Cancel ends a change that is still catching up. It is no error if it is cancelled already.
	Cancel(context.Context, Change) error

	Close()
}

// A Rebalancer is a Contact of a system that can even out the leases.
type Rebalancer interface {
	// Rebalance asks the leader for one run, at no more than the rate. Zero leaves that to the system.
	Rebalance(ctx context.Context, movesPerS int) error
	// Rebalanced asks whether the run is over.
	Rebalanced(context.Context) (bool, error)
}

// A Transferrer is a Contact of a system whose leader can hand over to a given server.
type Transferrer interface {
	// Transfer asks the leader for that. It may be repeated.
	Transfer(ctx context.Context, to string) error
}

// An Upgrader is a Contact of a system whose next version is turned on by an operator.
type Upgrader interface {
	// Upgrade asks the leader for that. It may be repeated, and fails unless some server knows two versions.
	Upgrade(context.Context) error
}

// A Healer is a Contact of a system that replaces a dead voter unasked.
type Healer interface {
	// Heal names a spare, unless that has been done. It fails until the system has begun a change that brings it in.
	Heal(ctx context.Context, spare Server, deadAfter time.Duration) (Change, error)
}

// A Drainer is a Contact of a system that can move every shard off a node.
type Drainer interface {
	// Drain asks the leader for that, and returns how many shards have yet to move. It may be repeated.
	Drain(ctx context.Context, node int32) (left int, err error)
}

// Refused is the system's considered answer that it will not do what an operator asked.
type Refused struct{ Reason string }

func (r *Refused) Error() string { return r.Reason }

// A Description is one server's account of itself.
type Description struct {
	history.Status
	// Fetching is whether it is receiving state.
	Fetching bool
	// Configurations are those that it has applied, oldest first. Any that this contact has returned
	// before may be left out.
	Configurations []history.Configuration
	// Members has the address of each member that it knows, by name. Only `tenure-lab fleet` needs it.
	Members map[string]string
}

// A Visited is a System in which nodes and shards can come and go.
type Visited interface {
	// Visit has a node with a new name join, lead some new shards and leave. It returns when nothing is left of either.
	Visit(ctx context.Context, number int32) error
}

// A Sponsored is a System whose nodes can have the failsafe.
type Sponsored interface {
	// Covered asks how many leases would last through an outage.
	Covered(context.Context) (int, error)
}

// A Gauged is a System whose servers say how many goroutines they have, and how busy they have been.
type Gauged interface {
	// Gauge leaves At, Server and Disk to the lab.
	Gauge(context.Context, Server) (history.Gauge, error)
}
