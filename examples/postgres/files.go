//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"
)

// The files of a node's directory, in which every command runs.
const (
	dataDir       = "data"
	spareDir      = "spare"
	walDir        = "data/pg_wal"
	historyFile   = "data/reigns"
	standbyFile   = "data/standby.signal"
	promiseFile   = "promise"
	roleFile      = "role.conf"
	rewindingFile = "rewinding"
	drainedFile   = "drained"
	lockFile      = "lock"
)

// settings are appended to initdb's. Those that safety rests on are a role's.
const settings = `
unix_socket_directories = ''
restart_after_crash = off  # A failover is quicker than crash recovery.
wal_keep_size = 1GB        # A standby that is further behind than this is cloned.
include '../role.conf'     # Keep this last.
`

// A role is the settings that make PostgreSQL lead, follow or do neither. It changes by a reload.
//
// Each process takes up a reload in its own time. So every role has commits wait for some standby, if only
// for one that does not exist, and a process that is late can only hold a commit back.
type role string

const (
	// PostgreSQL runs restore_command before it looks for more WAL of its own, which is how drain knows that it has.
	sealed role = `synchronous_standby_names = 'nobody'
restore_command = 'case %f in *.history) ;; *) : >../` + drainedFile + `;; esac; exit 1'
`
	leadingForm = `synchronous_standby_names = 'ANY 1 (reign_%d)'
`
	followingForm = `synchronous_standby_names = 'nobody'
wal_retrieve_retry_interval = 200ms
primary_conninfo = 'host=%s port=%s application_name=reign_%d'
`
)

func leading(token uint64) role { return role(fmt.Sprintf(leadingForm, token)) }

func following(p primary) role {
	host, port, _ := net.SplitHostPort(p.address) // It has been connected to.
	return role(fmt.Sprintf(followingForm, host, port, p.token))
}

func (r role) save() error { return replace(roleFile, []byte(r)) }

func (r role) isSaved() bool {
	text, err := os.ReadFile(roleFile)
	return err == nil && role(text) == r
}

func (n *node) initialize(ctx context.Context) error {
	// pg_rewind needs the checksums.
	if err := n.tool(ctx, "initdb", "--pgdata", dataDir, "--username", superuser(), "--auth", "trust", "--data-checksums"); err != nil {
		return err
	}
	conf, err := os.ReadFile("data/postgresql.conf")
	if err != nil {
		return err
	}
	return errors.Join(
		replace("data/postgresql.conf", append(conf, settings...)),
		replace("data/pg_hba.conf", []byte("host all,replication all 127.0.0.0/8 trust\n")),
		sealed.save(),
		save(historyFile, history{{}}),
	)
}

func loadHistory() (h history, err error) {
	text, err := os.ReadFile(historyFile)
	if err != nil {
		return nil, err
	}
	return parseHistory(text)
}

func parseHistory(text []byte) (h history, err error) {
	if json.Unmarshal(text, &h) != nil || len(h) == 0 {
		return nil, fmt.Errorf("%q is not a history", text)
	}
	return h, nil
}

// promised is the token of this node's latest promise, or zero.
func promised() (uint64, error) {
	text, err := os.ReadFile(promiseFile)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	} else if err != nil {
		return 0, err
	}
	var p promise
	err = json.Unmarshal(text, &p)
	return p.Token, err
}

// timelineFile is what PostgreSQL writes, or fetches, before it has any WAL of a timeline.
func timelineFile(timeline int) string { return fmt.Sprintf("%s/%08X.history", walDir, timeline) }

// errUnknownData means that no position describes the data. Such a node promises nothing until it has been cloned.
var errUnknownData = errors.New("the data must be cloned")

// knownHistory is the history, provided that the data is what it says.
func knownHistory() (history, error) {
	h, err := loadHistory()
	switch {
	case exists(rewindingFile):
		return nil, fmt.Errorf("%w: a rewind did not finish", errUnknownData)
	case !exists(dataDir):
		return nil, fmt.Errorf("%w: there is none", errUnknownData)
	case err != nil:
		return nil, err
	case exists(timelineFile(h.timeline() + 1)):
		return nil, fmt.Errorf("%w: timeline %d is of a promotion that has no token", errUnknownData, h.timeline()+1)
	}
	return h, nil
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

func save(path string, v any) error {
	text, err := json.Marshal(v)
	if err != nil {
		return err
	}
	return replace(path, append(text, '\n'))
}

// replace leaves a file with its old contents or the new, whenever the machine fails.
func replace(path string, text []byte) error {
	next := path + ".new"
	if err := os.WriteFile(next, text, 0o600); err != nil {
		return err
	}
	if err := syncPath(next); err != nil {
		return err
	}
	if err := os.Rename(next, path); err != nil {
		return err
	}
	return syncPath(filepath.Dir(path))
}

func syncPath(path string) error {
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(f.Sync(), f.Close())
}

// exclusively runs f while no other process changes the node's files or starts its server. Nothing that stops
// the server waits for this.
func exclusively(ctx context.Context, f func() error) error {
	lock, err := os.OpenFile(lockFile, os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return err
	}
	defer lock.Close()
	err = until(ctx, func() (bool, error) {
		return syscall.Flock(int(lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB) == nil, nil
	})
	if err != nil {
		return err
	}
	return f()
}
