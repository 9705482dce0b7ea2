package store

import "context"

// A Footprint is how much of the disk a store takes, without the files that it is about to delete.
type Footprint struct {
	Bytes int64
	// Tables is the part of Bytes that Compact writes again. Garbage is the part in values that no table refers to any more.
	Tables, Garbage int64
}

// Footprint is zero for a store that is closed.
func (s *Store) Footprint() (f Footprint) {
	_ = s.use(func() error {
		m := s.db.Metrics()
		f.Tables = m.Total().TablesSize
		f.Bytes = f.Tables + int64(m.BlobFiles.LiveSize)
		f.Garbage = int64(m.BlobFiles.ValueSize) - int64(m.BlobFiles.ReferencedValueSize)
		return nil
	})
	return f
}

// Compact gives back the room of what has been deleted or overwritten. Pebble does so by itself only as more is written.
func (s *Store) Compact(ctx context.Context) error {
	if err := s.Flush(); err != nil {
		return err
	}
	return s.use(func() error { return s.db.Compact(ctx, []byte{0}, []byte{0xff}, false) })
}
