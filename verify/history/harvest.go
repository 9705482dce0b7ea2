//go:build linux

package history

import (
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// Harvest thins what the journals in dir have so far, while they are being written, so that a run of hours needs no more
// room than one of minutes. Each harvest has a number of its own.
//
// It takes the segments in which every request has ended, since nobody writes those again. What it keeps of them becomes a
// pack beside the journal, and they become holes in its file, which read as slots that were never used.
func Harvest(dir string, number int, thin Thinning, changes []NodeChange) error {
	paths, err := filepath.Glob(filepath.Join(dir, "*"+opsSuffix))
	for i := 0; i < len(paths) && err == nil; i++ {
		p := &part{Name: fmt.Sprint(filepath.Base(withoutSuffix(paths[i])), "+", number), Closed: true}
		err = p.harvest(paths[i], func() error { return p.pack(dir, &thin, changes) })
	}
	return err
}

// harvest reads the finished segments, and frees them once keep has succeeded.
func (p *part) harvest(path string, keep func() error) error {
	f, err := os.OpenFile(path, os.O_RDWR, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	var taken []int64
	err = eachSegment(f, func(at int64, seg *segment) error {
		// The copy of a slot may have torn as it was written. Once all have been seen to end, a second copy cannot.
		if !seg.finished() {
			return nil
		}
		taken = append(taken, at)
		if err := seg.readAt(f, at); err != nil {
			return err
		}
		return p.add(seg)
	})
	if taken == nil || err != nil {
		return err
	}
	err = keep()
	for i := 0; i < len(taken) && err == nil; i++ {
		err = unix.Fallocate(int(f.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, taken[i], segmentBytes)
	}
	return err
}

func (s *segment) finished() bool {
	for i := range s {
		if s[i].stage.Load() != slotEnded {
			return false
		}
	}
	return true
}
