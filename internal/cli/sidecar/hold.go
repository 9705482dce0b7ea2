// Package sidecar is `tenure hold`. It keeps leases for a database that knows nothing of Tenure, and promotes and demotes that database by
// running shell commands, called hooks (hooks.go), or through a driver (package database).
//
// Three kinds of process bear on safety. In these comments "we" is whichever of them runs the code:
//
//   - `tenure hold` itself has a keeper for each shard (keeper.go). A reign is one promotion and the demotion that follows it (reign.go).
//     What a keeper does between leases is decided in standby.go.
//   - The watchdog knows each lease's deadline, and stops the database if the keeper has not demoted it in time (watchdog.go).
//   - A promoter is the parent of one run of the promote hook, so that it can kill all that the hook starts (promotion.go).
//
// A lease that is not renewed in time is given up like this:
//
//	    renewal sent              Demote starts        Stop starts          deadline
//	... ─────┼─────────────────────────┼─── DemoteTime ───┼──── StopTime ────┼──▶ others may be granted it
//
// Six rules make that enough.
//
//   - The schedule is kept twice, because a process can be killed or frozen. For as long as a database
//     may be leading, a second process has the time at which Stop must start (watchdog.go).
//   - A demotion proves nothing while a promotion may still take effect, so a lease is released only after
//     a demotion that began later than that (promotion.go, brand_linux.go, and keeper.doubtUntil).
//   - A node that is cut off cannot keep its lease, so it records each promotion in Tenure beforehand, and the next
//     holder waits out one that was not seen to its end (intent.go).
//   - A database under hooks is demoted again and again without the lease, in case something that we cannot see
//     has promoted it. A driver's is demoted at the start, and then observed (keeper.keepWatch).
//   - A promotion proves nothing once an abandoned demotion has run, so that ends the reign. While one is at work, or
//     the hooks fail, the node declines the shard and gives back a lease that comes all the same (demotions.go).
//   - No hook's fate depends on the log (output.go).
//
// If we are killed, the watchdog renews the lease until the second rule lets it release. If we and the
// watchdog are both frozen or killed, nothing is left to run a hook. The kernel then kills the processes that the Pids hook
// has named, and their descendants (fuse_linux.go, family.go), so nothing is promoted until it has named some (pids.go). A database without that hook must check tokens itself.
//
// A driver needs less of this. It starts no process that could outlast it, and its Stop is to kill the database, which is final.
//
// The package uses a few words of its own:
//
//   - A promotion is in doubt, or out of sight, if it may have handed work to a process that we cannot kill, and so may yet take effect.
//   - A demotion is the last word if it began when no promotion could take effect any more.
//   - A stray is a leftover hook or watchdog that may still demote the database. It stirs when it runs again (demotions.go).
//   - The fuse is what makes the kernel kill the database if the watchdog dies or is late. A process is tied if the fuse would kill it.
//   - The turn is a keeper's lock. Whoever promotes, demotes or redirects the database has it.
//   - A mark is an argument on a process's command line, and a post is a socket that a process listens on. By both, other processes on the
//     machine can tell what it is doing for a database. A brand marks all the processes of one promotion (brand_linux.go).
package sidecar

import (
	"log/slog"
	"net/url"
	"os"
	"os/exec"
	"syscall"
	"time"

	"tenure/client"
	"tenure/internal/database"
)

// Hooks are shell commands. Each has TENURE_SHARD in its environment, and TENURE_TOKEN if it is run
// for a lease. One that runs out of time is killed, with what it has started.
//
// The optional ones and StopIsFinal are off by default. Their flags, in internal/cli/hold.go, say what each gains, why it is off and when
// to turn it on, and name its journal entry.
type Hooks struct {
	// Driven says that each shard has a driver. That takes the place of every hook but Rebuild.
	Driven bool
	// Position prints how far the replica has got, as an epoch and an offset or as one number. Optional.
	Position string
	// Ordered says that a single number never forks.
	Ordered bool
	// Promote makes the database lead. It may be run again with the same token, after a Demote. What it
	// leaves running is killed unless it succeeds.
	Promote string
	// PromoteRestarts says that Promote restarts the database, and checks for itself that this has lost no write.
	PromoteRestarts bool
	// Follow points a standby at the holder. Optional.
	Follow string
	// Rebuild replaces the data of a standby that cannot follow. Optional.
	Rebuild string
	// Check succeeds while the database leads, and is fit to go on. Optional.
	Check string
	// Monitor runs for as long as the database does. Its end gives the shard up at once. Optional.
	Monitor string
	// Pids prints the ids of the processes without which the database cannot lead. It is only for Linux, and optional
	// only for a database that checks tokens itself.
	Pids string
	// Demote succeeds once the database does not lead. It does nothing to one that already does not.
	Demote string
	// Stop does the same by force, when Demote has failed, has no time, or might miss a promotion.
	Stop string

	// The longest that those hooks take.
	PromoteTime, DemoteTime, StopTime time.Duration
	// CheckTime is the longest that Check or Pids takes, or Position while the database leads.
	CheckTime time.Duration
	// StopIsFinal says that Promote can be killed, and that nothing which it has set going can take effect after a Stop that
	// began once it had ended.
	StopIsFinal bool
}

func (h Hooks) hasPosition() bool { return h.Driven || h.Position != "" }
func (h Hooks) hasPids() bool     { return h.Driven || h.Pids != "" }
func (h Hooks) follows() bool     { return h.Driven || h.Follow != "" }

// A Role is a job that runs in a process of its own, so that it gets done even if `tenure hold` dies or freezes.
type Role string

// The roles, each with the function that its process runs.
const (
	Watchdog Role = "watchdog" // Watch
	Promoter Role = "promoter" // Promote
	Scribe   Role = "scribe"   // Log
)

// A Host is the program that this package runs in.
type Host struct {
	// Log must never block.
	Log *slog.Logger
	// Command returns a command that runs the program again, in a role.
	Command func(Role) *exec.Cmd
}

// command gives the process a session of its own. A signal to our group, such as Ctrl-Z, must miss it.
func (h Host) command(role Role) *exec.Cmd {
	cmd := h.Command(role)
	cmd.Stderr = os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	return cmd
}

// A Shard is one that the node stands for.
type Shard struct {
	// The candidacy's quorum, unless it is zero, is also set whenever this node leads the shard.
	client.Candidacy
	// Database is what its driver is opened with, if the hooks are Driven.
	Database *url.URL
}

// Options say what to hold, and how.
type Options struct {
	Host
	Hooks
	// Node must have a TTL. Run fills in its cluster, margin and callbacks.
	Node client.Config
	// Cluster is called once the database has been demoted, which a bad certificate must not prevent.
	Cluster func() (client.Cluster, error)
	// Shards returns the shards to stand for. It is called at the start, and whenever Changed is ready. Changed is nil if the shards never
	// change.
	Shards  func() []Shard
	Changed <-chan struct{}
	// Open returns a shard's driver.
	Open func(Shard, database.Guard) database.Database
	// HealthAddress, if it is set, is where proxies ask which databases lead.
	HealthAddress string
}
