//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
)

// The files of a node's directory, in which every command runs.
const (
	dataDir       = "data"
	spareDir      = "spare"
	walDir        = "data/pg_wal"
	standbyFile   = "data/standby.signal"
	controlFile   = "data/global/pg_control"
	labelFile     = "data/backup_label"
	promoteFile   = "data/promote"
	charterFile   = "charter"
	promiseFile   = "promise"
	ledFile       = "led"
	damagedFile   = "data/damaged"
	suspectsFile  = "data/suspects"
	blankedFile   = "data/blanked"
	trialDir      = "trial"
	roleFile      = "role.conf"
	rewindingFile = "rewinding"
	piecesFile    = "data/rewinding"
	drainedFile   = "drained"
	gaveWayFile   = "gave-way"
	lockFile      = "lock"
	doubtFile     = "doubt"
	forkedFile    = "forked"
	optionsFile   = "options"
	latchFile     = "data/postmaster.opts"
	stampName     = "tenure.stamp" // Within the data.
)

// settings are appended to initdb's. Those that safety rests on are a role's, or on the command line.
const settings = `
unix_socket_directories = ''
wal_keep_size = 1GB        # A standby that is further behind than this is cloned.
min_dynamic_shared_memory = 4MB # For statistics, which every session would otherwise map from a file in /dev/shm.
include '../role.conf'     # Keep this last.
`

// A role is the settings that make PostgreSQL lead, follow or do neither. It changes by a reload.
//
// The standbys that a server waits for are on its command line: see quorum.go. So that one which is started by hand
// commits nothing, every role names a standby that does not exist. So that a copy of a standby does not acknowledge as the original,
// a follower's role names a slot that does not exist. The copy must not try again either, since each login ends the original's stream.
type role string

const (
	// PostgreSQL runs restore_command before it looks for more WAL of its own, which is how drain knows that it has.
	sealed role = `synchronous_standby_names = 'nobody'
restore_command = 'case %f in *.history) ;; *) : >../` + drainedFile + `;; esac; exit 1'
`
	leadingForm = `synchronous_standby_names = 'nobody'  # The command line has ANY 1 of those that follow, and the other or a stand-in.
tenure.token = %d
`
	followingForm = `synchronous_standby_names = 'nobody'
primary_slot_name = 'a_server_that_was_started_by_hand_may_not_follow'  # The command line has none,
wal_retrieve_retry_interval = 20d  # and a short wait.
primary_conninfo = '%s port=%s application_name=%s'
`
	followedForm = "# It follows token %d.\n"
)

func leading(token uint64) role { return role(fmt.Sprintf(leadingForm, token)) }

func following(p primary, as alias) role {
	return streaming(p.address, as) + role(fmt.Sprintf(followedForm, p.token))
}

// copying is the role of a standby whose acknowledgements nobody counts.
func copying(address string) role { return streaming(address, copyingName) }

const copyingName = "copying"

func streaming(address string, as alias) role {
	host, port, _ := net.SplitHostPort(address) // It has been connected to.
	return role(fmt.Sprintf(followingForm, whereIs(host, " "), port, as))
}

var sourceForm = regexp.MustCompile(`'host=([^ ,]+)\S* (?:hostaddr=(\S+) )?port=(\S+) `)

// source is the server from which a standby in this role streams.
func (r role) source() (_ endpoint, streams bool) {
	m := sourceForm.FindStringSubmatch(string(r))
	if m == nil {
		return endpoint{}, false
	}
	return endpoint{address: net.JoinHostPort(m[1], m[3]), ips: m[2]}, true
}

// follows reports whether this is the role of one of p's standbys.
func (r role) follows(p primary) bool { return r == following(p, aliasIn(string(r))) }

// outlastsRestart is true of the role of a standby that follows under a token. Any other was for a step that is over.
func (r role) outlastsRestart() bool { return aliasIn(string(r)) != "" }

// save leaves the gate as it is.
func (r role) save() error {
	_, g := loadRole()
	return replace(roleFile, []byte(r+g))
}

func (r role) isSaved() bool { return savedRole() == r }

func savedRole() role {
	r, _ := loadRole()
	return r
}

// loadRole also returns the gate that follows the role, if one does.
func loadRole() (r, g role) {
	text, _ := os.ReadFile(roleFile) // Without the file, it has neither, and no server starts.
	for _, g := range []string{slowGate, gate} {
		if r, gated := strings.CutSuffix(string(text), g); gated {
			return role(r), role(g)
		}
	}
	return role(text), ""
}

func (n *node) initialize(ctx context.Context) error {
	if err := n.checkVersion(ctx); err != nil {
		return err
	}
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
	)
}

// promised is this node's latest promise. Its token is zero if there is none.
func promised() (p promise, err error) {
	if err := load(promiseFile, &p); !errors.Is(err, fs.ErrNotExist) {
		return p, err
	}
	return p, nil
}

// timelineFile is what PostgreSQL writes, or fetches, before it has any WAL of a timeline.
func timelineFile(timeline int) string { return fmt.Sprintf("%s/%08X.history", walDir, timeline) }

// errUnknownData means that no position describes the data. Such a node promises nothing until it has been cloned.
var errUnknownData = errors.New("the data must be cloned")

// latestTimeline is the text of the newest such file. The first timeline has none until a node is promoted from it.
func latestTimeline() (string, error) {
	files, _ := filepath.Glob(walDir + "/*.history") // The pattern is well formed.
	if len(files) == 0 {
		return "", nil
	}
	text, err := os.ReadFile(slices.Max(files))
	return string(text), err
}

func loadHistory() (history, error) {
	text, err := latestTimeline()
	if err != nil {
		return nil, err
	}
	return parseHistory(text)
}

// knownHistory is the history, provided that the data is what it says.
func (n *node) knownHistory() (history, error) {
	h, err := loadHistory()
	switch {
	case exists(rewindingFile), exists(piecesFile):
		return nil, fmt.Errorf("%w: a rewind did not finish", errUnknownData)
	case !exists(dataDir):
		return nil, fmt.Errorf("%w: there is none", errUnknownData)
	case exists(damagedFile):
		return nil, errDamaged
	case errors.Is(err, errNoToken):
		return nil, fmt.Errorf("%w: %w", errUnknownData, err)
	case err == nil && wasReset(h):
		return nil, fmt.Errorf("%w: something has written to it, and has reset its WAL", errUnknownData)
	case err == nil && n.hasWrittenAlone(h):
		return nil, fmt.Errorf("%w: it was left as a standby, and something has written to it", errUnknownData)
	}
	return h, err
}

// hasWrittenAlone reports whether a standby's data has since been run as a primary with no promotion, as by
// `postgres --single` or pg_resetwal. That writes other WAL on the same timeline, under what looks like the same token.
func (n *node) hasWrittenAlone(h history) bool {
	last, err := promised()
	switch {
	case err != nil || last.Token == 0:
		return false // It has never been a standby.
	case last.Token == h.last().Token && (last.To == n.Address || isOwnReign(h)):
		return false // Whatever it adds to its own reign, no other node has anything else there.
	case exists(labelFile):
		return false // A new clone has the primary's control file.
	}
	c, err := readControl()
	return err == nil && slices.Contains([]int32{shutDown, shuttingDown, inProduction}, c.State) // A standby is in none of these.
}

// isOwnReign reports whether this node was the primary of the last reign, at whatever address.
func isOwnReign(h history) bool {
	var led uint64
	return load(ledFile, &led) == nil && led == h.last().Token
}

// wasReset reports whether pg_resetwal has been run since the last reign began. It leaves one segment, whose first record follows no other.
func wasReset(h history) bool {
	names := segments()
	if len(names) == 0 || h.timeline() == 1 {
		return false
	}
	f, err := os.Open(slices.Min(names))
	if err != nil {
		return false // It has just been recycled.
	}
	defer f.Close()
	var page [firstPageHeader + recordHeader]byte
	_, err = f.ReadAt(page[:], 0)
	record := page[firstPageHeader:]
	return err == nil && lsn(native.Uint64(page[8:])) > h.last().Start && native.Uint16(page[2:])&continues == 0 &&
		native.Uint32(record) != 0 && native.Uint64(record[8:]) == 0
}

// A control is how PostgreSQL 15's pg_control begins.
type control struct {
	SystemIdentifier uint64
	_, _             uint32
	State, _         int32
	_                int64
	Checkpoint       lsn // Where the last one's record begins.
	_                [64]byte
	CheckpointTime   int64 // When that began, in seconds.
	_                [24]byte
	PagesEnd         lsn // minRecoveryPoint: a standby has written no page from a later record.
}

// These are some of its states.
const shutDown, shutDownInRecovery, shuttingDown, inCrashRecovery, inRecovery, inProduction = 1, 2, 3, 4, 5, 6

func readControl() (c control, err error) {
	f, err := os.Open(controlFile)
	if err != nil {
		return c, err
	}
	defer f.Close()
	err = binary.Read(f, binary.NativeEndian, &c)
	return c, err
}

func exists(path string) bool {
	_, err := os.Stat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

func load(path string, into any) error {
	text, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	return json.Unmarshal(text, into)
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

// remove returns once the files, which are of one directory, are gone whenever the machine fails.
func remove(paths ...string) error {
	for _, path := range paths {
		if err := os.RemoveAll(path); err != nil {
			return err
		}
	}
	if len(paths) == 0 {
		return nil
	}
	return syncPath(filepath.Dir(paths[0]))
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
