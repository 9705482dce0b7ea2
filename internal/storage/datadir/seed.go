package datadir

import (
	"errors"
	"fmt"

	"google.golang.org/protobuf/types/known/wrapperspb"

	"tenure/internal/storage/disk"
	"tenure/internal/storage/store"
)

const digestFile = "digest"

// Backup is the digest of the backup that this spare was restored from, or is empty.
func (d *Dir) Backup() string {
	if digest := d.seed.Load(); digest != nil {
		return *digest
	}
	return ""
}

func (d *Dir) findSeed() error {
	if exists, err := d.disk.Exists(d.path(seedDir)); !exists {
		return err
	}
	digest, err := d.readDigest()
	if err != nil {
		// This is an error, and not a quarantine. If the server carried on as a plain spare, the operator might found an empty cluster on it.
		return fmt.Errorf("the restored backup cannot be read, so restore it again into an empty directory: %v", err)
	}
	d.seed.Store(&digest)
	return nil
}

func (d *dirFiles) readDigest() (string, error) {
	digest := new(wrapperspb.StringValue)
	err := d.disk.ReadMessage(d.path(seedDir, digestFile), digest)
	return digest.Value, err
}

func (d *Dir) dropSeed() error {
	d.seed.Store(nil)
	return d.remove(d.path(seedDir))
}

// Seed makes an empty directory into that of a spare which holds a restored backup of a version. The function
// fills a store, and returns the backup's digest. If it fails, or the machine does, there is no seed.
func Seed(d disk.Disk, path string, version uint32, fill func(*store.Store) (digest string, err error)) error {
	dir, err := claim(d, path)
	if err != nil {
		return err
	}
	defer dir.lock.Close()
	asides, err := dir.asideNames()
	if err != nil {
		return err
	}
	for _, name := range append(asides, dataDir, seedDir) {
		if exists, err := d.Exists(dir.path(name)); err != nil {
			return err
		} else if exists {
			return fmt.Errorf("%s has been used before: restore into an empty directory", path)
		}
	}
	if err := dir.upgrade(max(Format, int(version))); err != nil {
		return err
	}
	if err := dir.emptyScratch(); err != nil {
		return err
	}
	staged := dir.scratch()
	if err := dir.growSeed(staged, fill); err != nil {
		return errors.Join(err, d.FS.RemoveAll(staged))
	}
	return d.Move(staged, dir.path(seedDir))
}

func (d *dirFiles) growSeed(dir string, fill func(*store.Store) (string, error)) error {
	s, err := store.Create(d.disk, d.disk.FS.PathJoin(dir, stateDir))
	if err != nil {
		return err
	}
	digest, err := fill(s)
	if err := errors.Join(err, s.Close()); err != nil {
		return err
	}
	return d.disk.WriteMessage(d.disk.FS.PathJoin(dir, digestFile), wrapperspb.String(digest))
}
