package client

import (
	"bytes"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"sync"

	"tenure/internal/core/lineage"
)

// A stampFile keeps a node's stamp beside its state file, for its next process. Without a path it does nothing.
//
// It is overwritten in place and never synced, since a failover would otherwise cost each node a sync just as its database needs the
// disk. So a crash of the machine may leave an earlier stamp, which only tells less, or a torn one, which its checksum shows.
type stampFile struct {
	path string
	log  *slog.Logger

	writing sync.Mutex // Held for the whole of a write, and taken before mu.
	failing bool       // The last write failed, and that has been logged.

	mu      sync.Mutex
	newest  []byte
	pending bool // That is not yet written.
}

func newStampFile(stateFile string, log *slog.Logger) *stampFile {
	if stateFile == "" {
		return &stampFile{}
	}
	return &stampFile{path: stateFile + ".stamp", log: log}
}

// load returns nil unless there is a whole stamp of that cluster.
func (f *stampFile) load(cluster string) []byte {
	stamp, err := os.ReadFile(f.path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		f.log.Warn("could not read the stamp, so a loss of history before now will not be noticed", "error", err)
	}
	if !lineage.Stamp(stamp).IsOf(cluster) {
		return nil
	}
	return stamp
}

// save writes in the background, so that a slow disk delays no renewal.
func (f *stampFile) save(stamp []byte) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.path == "" || bytes.Equal(stamp, f.newest) {
		return
	}
	f.newest = stamp
	if !f.pending {
		f.pending = true
		go f.flush()
	}
}

// flush returns when all that has been saved is written, or has failed to be.
func (f *stampFile) flush() {
	f.writing.Lock()
	defer f.writing.Unlock()
	f.mu.Lock()
	stamp, pending := f.newest, f.pending
	f.pending = false
	f.mu.Unlock()
	if !pending {
		return
	}
	err := overwrite(f.path, stamp)
	if err != nil && !f.failing {
		f.log.Warn("could not save the stamp, and will go on trying", "error", err)
	}
	f.failing = err != nil
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.failing && !f.pending {
		f.newest = nil // So that the next save is not passed over.
	}
}

func overwrite(path string, data []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE, 0o644)
	if err != nil {
		return err
	}
	_, err = file.Write(data)
	return errors.Join(err, file.Truncate(int64(len(data))), file.Close())
}
