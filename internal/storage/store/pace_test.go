package store

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"tenure/internal/core/state"
	"tenure/internal/core/timing"
	"tenure/internal/storage/disk/disktest"
	"tenure/verify/bubble"
)

// On a slowFlushes, a flush writes each file at 1 MB a second.
type slowFlushes struct{ vfs.FS }

func (fs slowFlushes) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	if category == "pebble-memtable-flush" {
		f = slowFile{f}
	}
	return f, err
}

type slowFile struct{ vfs.File }

func (f slowFile) Write(b []byte) (int, error) {
	time.Sleep(time.Duration(len(b)) * time.Microsecond)
	return f.File.Write(b)
}

// The clock is synctest's. Each flush takes four seconds.
func TestAFloodSlowsTheStoreAndNeverStopsIt(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		d := disktest.On(slowFlushes{vfs.NewMem()})
		d.Budget = d.Shares()
		d.Budget.MemTable = 3 << 20
		d.FlushEvery = time.Hour
		s, err := Create(d, "state")
		must(t, err)
		defer s.Close()
		var longest time.Duration
		began := time.Now()
		for i := range 2000 {
			before := time.Now()
			must(t, s.Update(func(w state.Writer) error {
				for k := range 16 {
					w.Set(fmt.Append(nil, "k", i, k), make([]byte, 1000))
				}
				return nil
			}))
			longest = max(longest, time.Since(before))
		}
		if longest > timing.Stall/2 || time.Since(began) < 10*time.Second {
			t.Errorf("32 MB took %v, and one update %v", time.Since(began), longest)
		}
		time.Sleep(time.Minute)
	})
}

func TestAListDoesNotWaitForAFlush(t *testing.T) {
	s := create(t)
	defer s.Close()
	advance(t, s, 1)
	s.buffer.seal()
	defer s.buffer.commit()
	if err := s.Paged(time.Second).Scan([]byte("k"), []byte("l"), nil); !errors.Is(err, ErrBusy) {
		t.Errorf("got %v", err)
	}
}
