package store

import (
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"tenure/internal/core/state"
	"tenure/internal/storage/disk"
)

// ErrTooLarge is what Small says in place of reading a value.
var ErrTooLarge = errors.New("the value is too large")

// Small is the store for a caller who has no use for a value of more than so many bytes. Its Get finds the size first, which Pebble
// keeps with the key.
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
