package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"tenure/internal/core/state"
	"tenure/internal/storage/disk"
)

// ErrTooLarge is what Small says in place of reading a value.
var ErrTooLarge = errors.New("the value is too large")

// Small returns a reader for a caller that has no use for a value larger than the given size. Its Get first looks at the size, which Pebble keeps with
// the key, and returns ErrTooLarge without reading such a value.
func (s *Store) Small(bytes int) state.Reader { return smallStore{s, bytes} }

type smallStore struct {
	*Store
	most int
}

func (s smallStore) Get(key []byte) (value []byte, found bool, err error) {
	size, err := s.sizeOf(key)
	switch {
	case err != nil:
		return nil, false, err
	case size > s.most:
		return nil, false, ErrTooLarge
	}
	return s.Store.Get(key)
}

func (s *Store) sizeOf(key []byte) (size int, err error) {
	if s.buffer.peek(key, func(c change) { size = len(c.value()) }) {
		return size, nil
	}
	err = s.use(func() error {
		it, err := s.db.NewIter(&pebble.IterOptions{})
		if err != nil {
			return err
		}
		if it.SeekPrefixGE(key) {
			value := it.LazyValue()
			size = value.Len()
		}
		return disk.Judge(it.Close())
	})
	return size, err
}
