package raftlog

import (
	"cmp"
	"errors"
	"slices"
	"strings"
)

// Probe syncs the file that Append writes to, and changes nothing. It hangs if that would. A file that cannot be found or opened
// is no fault: Pebble may just have moved on from it.
func (l *Log) Probe() error {
	names, _ := l.disk.FS.List(l.dir)
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, ".log") })
	if len(names) == 0 {
		return nil
	}
	newest := slices.MaxFunc(names, func(a, b string) int { return cmp.Or(len(a)-len(b), strings.Compare(a, b)) })
	if f, err := l.disk.FS.Open(l.disk.FS.PathJoin(l.dir, newest)); err == nil {
		return errors.Join(f.SyncData(), f.Close())
	}
	return nil
}
