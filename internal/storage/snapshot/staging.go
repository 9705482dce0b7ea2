package snapshot

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tenure/internal/core/wire"
	"tenure/internal/storage/disk"
)

// A staging is as much of a checkpoint as has arrived. Its directory holds:
//
//	checkpoint   the list of files
//	files/       those that are whole and synced
//	partial      the one that is arriving, which a restart begins again
type staging struct {
	disk       disk.Disk
	dir        string
	checkpoint *wire.Checkpoint // Nil until a source has listed one.

	position uint64   // Bytes that have arrived.
	whole    int      // Files that have arrived whole.
	partial  vfs.File // Open unless every file is whole.
	missing  uint64   // What partial still lacks.
}

func (s *staging) path(elem ...string) string {
	return s.disk.FS.PathJoin(append([]string{s.dir}, elem...)...)
}

func (s *staging) done() bool { return s.checkpoint != nil && s.whole == len(s.checkpoint.Files) }

// resume takes up what an earlier fetch left, if it is of any use.
func (s *staging) resume(minIndex uint64) error {
	c := new(wire.Checkpoint)
	err := s.disk.ReadMessage(s.path("checkpoint"), c)
	switch {
	case err != nil && !errors.Is(err, disk.ErrCorrupt):
		return err
	case err != nil, check(c) != nil, c.Index < minIndex:
		return nil
	}
	s.checkpoint = c
	for _, f := range c.Files {
		if exists, err := s.disk.Exists(s.path("files", f.Name)); err != nil {
			return err
		} else if !exists {
			break
		}
		s.whole++
		s.position += f.Size
	}
	if s.whole == 0 {
		return s.begin(c)
	}
	return s.openNext()
}

// begin drops what has arrived, and starts on a checkpoint.
func (s *staging) begin(c *wire.Checkpoint) error {
	s.close()
	*s = staging{disk: s.disk, dir: s.dir, checkpoint: c}
	// The old files must be gone for good before the new list appears: two checkpoints can use one name.
	if err := s.discard(); err != nil {
		return err
	}
	if err := s.disk.MakeDir(s.path("files")); err != nil {
		return err
	}
	if err := s.disk.WriteMessage(s.path("checkpoint"), c); err != nil {
		return err
	}
	return s.openNext()
}

func (s *staging) discard() error {
	if err := s.disk.MakeDir(s.dir); err != nil {
		return err
	}
	for _, name := range []string{"checkpoint", "files"} {
		if err := s.disk.FS.RemoveAll(s.path(name)); err != nil {
			return err
		}
		if err := s.disk.SyncDir(s.dir); err != nil {
			return err
		}
	}
	return nil
}

func (s *staging) openNext() error {
	if s.done() {
		return s.disk.SyncDir(s.path("files"))
	}
	f, err := s.disk.FS.Create(s.path("partial"), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	s.partial = vfs.NewSyncingFile(f, vfs.SyncingFileOptions{BytesPerSync: disk.WritebackBytes})
	s.missing = s.checkpoint.Files[s.whole].Size
	return s.write(nil) // An empty file is whole already.
}

// write adds a chunk of no more than is missing from the partial file.
func (s *staging) write(chunk []byte) error {
	if _, err := s.partial.Write(chunk); err != nil {
		return err
	}
	s.position += uint64(len(chunk))
	s.missing -= uint64(len(chunk))
	if s.missing > 0 {
		return nil
	}
	f := s.partial
	s.partial = nil
	if err := errors.Join(f.Sync(), f.Close()); err != nil {
		return err
	}
	if err := s.disk.FS.Rename(s.path("partial"), s.path("files", s.checkpoint.Files[s.whole].Name)); err != nil {
		return err
	}
	s.whole++
	return s.openNext()
}

func (s *staging) close() {
	if s.partial != nil {
		s.partial.Close() // Nothing will read it.
	}
}
