package datadir

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tenure/internal/core/wire"
)

// versionsIn returns the lowest and the highest version that a directory is marked with. A new one starts at the oldest
// that this build knows, so that the build before can still take it over.
func versionsIn(names []string) (first, last uint32) {
	var versions []uint32
	for _, name := range names {
		var version uint32
		if _, err := fmt.Sscanf(name, formatPrefix+"%d", &version); err == nil {
			versions = append(versions, version)
		}
	}
	if versions == nil {
		return wire.Oldest, wire.Oldest
	}
	return slices.Min(versions), slices.Max(versions)
}

// markVersion makes builds that do not know a version refuse the directory before they open anything in it. The log and
// the state may get there a moment before the mark. Such a build then stops at the entry, or at the state's configuration.
func (d *Dir) markVersion(version uint32) error {
	if version <= d.version {
		return nil
	}
	f, err := d.disk.FS.Create(d.path(fmt.Sprint(formatPrefix, version)), vfs.WriteCategoryUnspecified)
	if err == nil {
		err = errors.Join(f.Close(), d.disk.SyncDir(d.root))
	}
	if err != nil {
		return fmt.Errorf("mark the directory with version %d: %w", version, err)
	}
	d.version = version
	return nil
}
