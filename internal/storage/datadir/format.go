package datadir

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
	"tenure/internal/storage/disk"
)

const (
	// Format is the lowest format that this program marks a directory with. The mark then rises with the cluster's version, and not with the
	// program's, so this number does not change between releases.
	Format = 8
	// Directories from oldestFormat on can be read too. The log entries of that format have no links, and stay as they are until they are cut.
	oldestFormat = 5

	formatPrefix = "tenure-format-"
	lostAndFound = "lost+found"
)

func marker(format int) string { return fmt.Sprint(formatPrefix, format) }

// markersBelow returns those of the earlier formats that this program reads.
func markersBelow(limit int) (names []string) {
	for format := oldestFormat; format < limit; format++ {
		names = append(names, marker(format))
	}
	return names
}

// locks holds the lock on each of a directory's markers, by name. There are two while its format changes.
type locks map[string]io.Closer

func (l locks) Close() (err error) {
	for _, lock := range l {
		err = errors.Join(err, lock.Close())
	}
	return err
}

// claim checks that the directory is ours and of a format that we read, and locks it.
func claim(d disk.Disk, path string) (*Dir, error) {
	if err := d.MakeDir(path); err != nil {
		return nil, fmt.Errorf("create the data directory: %w", err)
	}
	dir := &Dir{dirFiles: dirFiles{disk: d, root: path}, lock: locks{}, damaged: make(chan struct{}, 1), unreadable: make(chan struct{}, 1)}
	dir.identity.Store(new(wire.Identity))
	dir.asides.Store(new([]aside))
	markers, err := dir.markers()
	if err != nil {
		return nil, err
	}
	for _, name := range markers {
		if err := dir.lockMarker(name); err != nil {
			return nil, errors.Join(err, dir.lock.Close())
		}
	}
	return dir, nil
}

// markers returns those to lock: the ones that are there, or else the one to make.
func (d *dirFiles) markers() ([]string, error) {
	names, err := d.disk.FS.List(d.root)
	if err != nil {
		return nil, fmt.Errorf("list the data directory: %w", err)
	}
	names = slices.DeleteFunc(names, func(name string) bool { return name == lostAndFound })
	var markers []string
	for _, name := range names {
		if slices.Contains(markersBelow(wire.Version+1), name) {
			markers = append(markers, name)
		} else if version, ok := strings.CutPrefix(name, formatPrefix); ok {
			return nil, fmt.Errorf("%s is in format %s, and this program knows only formats %d to %d: run the version of Tenure that wrote it", d.root, version, oldestFormat, wire.Version)
		}
	}
	switch {
	case len(markers) > 0:
		return markers, nil
	case len(names) == 0, slices.ContainsFunc(names, d.isOurs): // Tools that copy or tidy may leave out an empty file.
		return []string{marker(Format)}, nil
	}
	return nil, fmt.Errorf("%s is not empty and is not a Tenure data directory: name one that is, or an empty one", d.root)
}

// isOurs reports whether something in the directory can only have been written by Tenure. A name is not
// enough, since a start empties scratch/ and moves data/.
func (d *dirFiles) isOurs(name string) bool {
	if name == seedDir {
		_, err := d.readDigest()
		return err == nil
	}
	if name != dataDir && asideNumber(name) == 0 {
		return false
	}
	_, err := d.readIdentity(name)
	return err == nil
}

// lockMarker makes the marker if it is not there.
func (d *Dir) lockMarker(name string) error {
	lock, err := d.disk.FS.Lock(d.path(name))
	if pathErr := new(fs.PathError); errors.As(err, &pathErr) || errors.Is(err, syscall.ENOLCK) {
		return fmt.Errorf("lock the data directory: %w", err)
	} else if err != nil {
		return fmt.Errorf("%s is in use by another process: stop it, or name another directory (%w)", d.root, err)
	}
	d.lock[name] = lock
	return d.disk.SyncDir(d.root)
}

// upgrade marks the directory as of at least this format, before anything is written in it that an earlier program would
// misread. Such a program refuses it from the moment that the new marker is there.
func (d *Dir) upgrade(format int) error {
	for later := format; later <= wire.Version; later++ {
		if d.lock[marker(later)] != nil {
			format = later
		}
	}
	if format == d.format {
		return nil
	}
	if d.lock[marker(format)] == nil {
		if err := d.lockMarker(marker(format)); err != nil {
			return err
		}
	}
	for _, name := range markersBelow(format) {
		if d.lock[name] == nil {
			continue
		}
		if err := d.disk.FS.Remove(d.path(name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	d.format = format
	return nil
}

// follow marks the directory with its cluster's version, unless this program does not know that version. The log and the state may reach the new
// version a moment before the mark does. An earlier program then stops when it meets that entry, or the state's configuration.
func (d *Dir) follow(config *pb.Configuration) error {
	return d.upgrade(min(int(config.GetVersion()), wire.Version))
}
