package raftlog

import (
	"cmp"
	"errors"
	"slices"
	"strings"
)

// Probe syncs the file that Append writes to, and changes nothing. So it hangs if an Append would hang. It is not an error if the file cannot be found
// or opened, since Pebble may just have moved on to another.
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
