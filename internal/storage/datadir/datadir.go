// Package datadir owns a server's directory, and decides whether what is in it may be trusted.
//
//	tenure-format-N    empty; its name is the format's version, and its lock is the directory's
//	data/              everything that belongs to one server id
//	  identity         the id, and a seal that a copy of the file does not match
//	  stepped-from-N   empty; the log has had the step that leaves the joint configuration N
//	  log/  state/     state/ is absent until the server founds or joins a cluster, and may have a verdict of its own
//	  incoming/        a state that is being installed
//	  download/        as much of a snapshot as has arrived
//	  quarantined        why the data must not be used again
//	aside/  aside-2/   each an earlier data/ that was quarantined, kept until a cluster is known to hold it
//	  note             why
//	seed/              a restored backup, for a cluster to be founded on
//	addresses.json     where the servers' names last led; package host keeps it, and can do without
//	scratch/           checkpoints, things half made and things half deleted; emptied at each start
//
// Whatever must change at once is built under scratch/ and then renamed, and whatever must vanish at
// once is renamed into it. An id and its data are in one directory, so no crash can part them.
package datadir

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"tenure/internal/core/wire"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/raftlog"
	"tenure/internal/storage/store"
)

const (
	dataDir         = "data"
	asideDir        = "aside"
	seedDir         = "seed"
	scratchDir      = "scratch"
	identityFile    = "identity"
	logDir          = "log"
	stateDir        = "state"
	incomingDir     = "incoming"
	downloadDir     = "download"
	quarantinedFile = "quarantined"
	noteFile        = "note"
	stepPrefix      = "stepped-from-"
)

// A Dir is a data directory that this process has locked.
//
// Its methods may be called from any goroutine, and those that only return something never wait for
// the disk. Install, Found, SetAside, Discard and Close replace or close the log and the store, so
// the caller first stops using them.
type Dir struct {
	dirFiles
	lock   locks
	format int // What upgrade last marked it with.

	mu       sync.Mutex // Held by whatever changes the directory.
	identity atomic.Pointer[wire.Identity]
	log      atomic.Pointer[raftlog.Log]
	store    atomic.Pointer[store.Store]
	seed     atomic.Pointer[string]
	asides   atomic.Pointer[[]aside]

	watch       watch
	steppedFrom atomic.Uint64 // What noteStep last noted. The identity's file repeats it.

	quarantining sync.Mutex
	verdict      atomic.Pointer[string]
	onlyCopied   bool // The only thing wrong is that the seal shows the directory to be a copy.
	onlyState    atomic.Bool
	onlyDoubted  bool
	damaged      chan struct{}

	unreadable chan struct{} // A compaction has met a bad sector since the scrub last looked.
}

// dirFiles names, reads and writes the files of a directory. It keeps nothing open and remembers nothing, so its methods cannot
// see the log, the store, the identity or the verdict that a Dir holds.
type dirFiles struct {
	disk disk.Disk
	root string
}

// Open locks a directory, and makes it a spare's if it is empty or missing. If its data cannot be
// trusted Open still succeeds, and Quarantined says why. An error leaves the data as it was.
func Open(d disk.Disk, path string) (*Dir, error) { return OpenWithSyncMarker(d, path, nil) }

// OpenWithSyncMarker is Open, with a sync marker that may show that the data has not been rolled back. The marker may be nil.
func OpenWithSyncMarker(d disk.Disk, path string, syncMarker SyncMarker) (*Dir, error) {
	dir, err := claim(d, path)
	if err != nil {
		return nil, err
	}
	if err := dir.upgrade(Format); err != nil {
		return nil, errors.Join(err, dir.lock.Close())
	}
	dir.watch.syncMarker = cmp.Or[SyncMarker](syncMarker, ownMemory{})
	err = dir.start()
	if errors.Is(err, disk.ErrCorrupt) || dir.Doubt(err) {
		// The verdict is not written to disk, since an operator may still vouch for a directory that is a copy.
		dir.verdict.Store(new(err.Error()))
		dir.onlyCopied = errors.Is(err, errCopied)
		// Pebble repeats its complaints as it closes.
		_ = dir.closeData()
	} else if err != nil {
		return nil, errors.Join(fmt.Errorf("open %s: %w", path, err), dir.closeData(), dir.lock.Close())
	}
	return dir, nil
}

func (d *dirFiles) path(elem ...string) string {
	return d.disk.FS.PathJoin(append([]string{d.root}, elem...)...)
}

// scratch returns an unused path under scratch/.
func (d *dirFiles) scratch() string { return d.path(scratchDir, fmt.Sprintf("%016x", rand.Uint64())) }

// watched is the disk for the log: damage that Pebble finds in it quarantines the data.
func (d *Dir) watched() disk.Disk {
	watched := d.disk
	watched.Corrupt = func(err error) { d.Quarantine(err.Error()) }
	return watched
}

func (d *Dir) start() error {
	if err := d.emptyScratch(); err != nil {
		return err
	}
	if err := d.findSeed(); err != nil {
		return err
	}
	if err := d.findAsides(); err != nil {
		return err
	}
	if exists, err := d.disk.Exists(d.path(dataDir)); err != nil {
		return err
	} else if !exists {
		return d.becomeSpare()
	}
	// A process that was killed may have left a rename unsynced, and we are about to rely on it.
	if err := d.disk.SyncDir(d.path(dataDir)); err != nil {
		return err
	}
	return d.openData()
}

func (d *dirFiles) emptyScratch() error {
	if err := d.disk.FS.RemoveAll(d.path(scratchDir)); err != nil {
		return err
	}
	return d.disk.MakeDir(d.path(scratchDir))
}

// openData opens data/, and checks each of its parts against the others.
func (d *Dir) openData() error {
	file, err := d.readIdentity(dataDir)
	if err != nil {
		return err
	}
	d.identity.Store(file.Identity)
	d.steppedFrom.Store(file.SteppedFrom)
	if err := d.checkVerdict(dataDir); err != nil {
		return err
	}
	if err := d.checkSeal(file); err != nil {
		return err
	}
	if err := d.keepNotedWrites(file); err != nil {
		return err
	}
	log, err := raftlog.Open(d.watched(), d.path(dataDir, logDir))
	if err != nil {
		return err
	}
	d.log.Store(log)
	if err := checkWrites(log, file); err != nil {
		return err
	}
	// This comes before any write. Otherwise the writes of a start that failed halfway could bring the count back up, and hide that earlier writes
	// were lost.
	if err := d.watch.begin(file, log.SyncedWrites()); err != nil {
		return err
	}
	if err := d.finishInstall(); err != nil {
		return err
	}
	if err := d.openState(); err != nil {
		return err
	}
	if err := d.saveIdentity(file.Identity); err != nil {
		return err
	}
	log.Mark(d.watch.start()) // The identity now has that number, which no caller is ever told.
	return d.Testify()
}

// keepNotedWrites raises the identity's count of the log's writes to what the log's own notes or the sync marker show. It saves that, because
// opening the log deletes the notes, a reboot clears the sync marker, and a second start would otherwise take a damaged log for sound.
func (d *Dir) keepNotedWrites(file *wire.IdentityFile) error {
	noted, err := raftlog.NotedWrites(d.disk, d.path(dataDir, logDir), file.Start)
	noted = max(noted, d.watch.syncMarker.Recall(file.Identity.Id).Counted(file.Start))
	if err != nil || noted <= file.LogWrites {
		return err
	}
	file.LogWrites = noted
	return d.writeIdentity(d.path(dataDir), file)
}

func (d *Dir) openState() error {
	if exists, err := d.disk.Exists(d.path(dataDir, stateDir)); err != nil {
		return err
	} else if !exists {
		return checkNeedsNoState(d.Log())
	}
	head, err := d.openStore()
	if errors.Is(err, disk.ErrCorrupt) {
		d.condemnState(err)
	}
	if err != nil {
		return err
	}
	if err := checkHolds(d.Log(), head); err != nil {
		return err
	}
	return d.dropSeed()
}

func (d *Dir) openStore() (*wire.Head, error) {
	if err := d.checkVerdict(d.disk.FS.PathJoin(dataDir, stateDir)); err != nil {
		return nil, err
	}
	watched := d.disk
	watched.Corrupt = d.condemnState
	watched.Unreadable = d.hurryScrub
	s, err := store.Open(watched, d.path(dataDir, stateDir))
	if err != nil {
		return nil, err
	}
	d.store.Store(s)
	return s.Head()
}

func (d *dirFiles) checkVerdict(home string) error {
	reason := new(wrapperspb.StringValue)
	if err := d.disk.ReadMessage(d.path(home, quarantinedFile), reason); err == nil {
		return disk.Corruptf("before it last stopped: %s", reason.Value)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func checkWrites(log *raftlog.Log, file *wire.IdentityFile) error {
	if log.SyncedWrites() < file.LogWrites {
		return disk.Corruptf("the log has lost its end: it had synced %d writes, and now has %d", file.LogWrites, log.SyncedWrites())
	}
	return nil
}

func checkNeedsNoState(log *raftlog.Log) error {
	if _, last := log.Bounds(); last.Index > 0 {
		return disk.Corruptf("there is a log up to entry %d, and no state", last.Index)
	}
	return nil
}

func checkHolds(log *raftlog.Log, head *wire.Head) error {
	held, err := log.Holds(head.Applied)
	if err == nil && !held {
		return disk.Corruptf("the state is at entry %d of term %d, which the log does not hold", head.Applied.GetIndex(), head.Applied.GetTerm())
	}
	return err
}

func (d *Dir) closeData() error {
	err := d.closeStore()
	if log := d.log.Swap(nil); log != nil {
		err = errors.Join(err, log.Close())
	}
	return err
}

func (d *Dir) closeStore() error {
	if s := d.store.Swap(nil); s != nil {
		return s.Close()
	}
	return nil
}

// Close seals the directory, closes the log and the store, and unlocks it.
func (d *Dir) Close() error {
	d.mu.Lock()
	defer d.mu.Unlock()
	var err error
	if d.Log() != nil && d.Quarantined() == "" {
		err = d.saveIdentity(d.identity.Load())
	}
	return errors.Join(err, d.closeData(), d.lock.Close())
}

// Identity returns a copy of what was last saved. In a quarantined directory it may be empty.
func (d *Dir) Identity() *wire.Identity { return proto.CloneOf(d.identity.Load()) }

// Log is nil only in a directory that Open found quarantined.
func (d *Dir) Log() *raftlog.Log { return d.log.Load() }

// Store is nil until a state has been installed.
func (d *Dir) Store() *store.Store { return d.store.Load() }

// DownloadDir is for a snapshot.Fetcher. It outlasts a restart, but not the id.
func (d *dirFiles) DownloadDir() string { return d.path(dataDir, downloadDir) }

// ScratchDir is for a snapshot.Source. It is emptied at each start.
func (d *dirFiles) ScratchDir() string { return d.path(scratchDir) }

// Checkpoint, with Verify, makes a Dir the snapshot.State of whichever state is installed.
func (d *Dir) Checkpoint(dir string, minIndex uint64) (uint64, error) {
	s := d.Store()
	if s == nil || d.Quarantined() != "" {
		return 0, errors.New("it has no state to give")
	}
	head, err := s.Head()
	if err != nil {
		return 0, err
	} else if applied := head.Applied.GetIndex(); applied < minIndex {
		return 0, fmt.Errorf("its state is at entry %d, before %d", applied, minIndex)
	}
	id, err := s.Checkpoint(dir)
	return id.GetIndex(), err
}

// Verify checks a file of a checkpoint. Damage there is the state's too, but is left to Scrub: the server is being
// asked for a snapshot, so this is when the cluster can least afford to lose its vote.
func (d *Dir) Verify(path string) error { return d.disk.Verify(path) }

// remove makes a directory vanish at once, if it is there, and then deletes its files.
func (d *dirFiles) remove(path string) error {
	if exists, err := d.disk.Exists(path); !exists {
		return err
	}
	trash := d.scratch()
	if err := d.disk.Move(path, trash); err != nil {
		return err
	}
	return d.disk.FS.RemoveAll(trash)
}
