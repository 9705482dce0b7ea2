package store

import (
	"context"
	"errors"

	"tenure/internal/storage/disk"
)

// Sizes visits every key in order, with the size of its value, and reads no file of values.
func (s *Store) Sizes(ctx context.Context, visit func(key []byte, size int)) error {
	return s.use(func() error {
		if err := s.buffer.drain(); err != nil {
			return err
		}
		it, err := s.db.NewIter(nil)
		if err != nil {
			return err
		}
		for n, valid := 0, it.First(); valid; n, valid = n+1, it.Next() {
			if n%1024 == 0 && (s.closing.Load() || ctx.Err() != nil) {
				return errors.Join(ErrClosed, it.Close())
			}
			value := it.LazyValue()
			visit(it.Key(), value.Len())
		}
		return disk.Judge(it.Close())
	})
}

// Footprint returns how much of the disk the store takes, and how much more Compact may need.
func (s *Store) Footprint() (bytes, toCompact int64) {
	_ = s.use(func() error { // A closed store takes none that we could give back.
		m := s.db.Metrics()
		bytes = int64(m.DiskSpaceUsage())
		toCompact = m.Total().TablesSize
		return nil
	})
	return bytes, toCompact
}

// Compact gives back the room of what has been deleted or overwritten. Pebble does so by itself only as more is written.
func (s *Store) Compact(ctx context.Context) error {
	if err := s.Flush(); err != nil {
		return err
	}
	return s.use(func() error { return s.db.Compact(ctx, []byte{0}, []byte{0xff}, false) })
}
