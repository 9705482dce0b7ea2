package state

import (
	"encoding/binary"
	"fmt"

	"tenure/internal/core/lineage"
)

// Stamp names the history that has been applied. Answers share it, so it must not be changed.
func (m *Memory) Stamp() lineage.Stamp {
	if m.stamp == nil {
		m.stamp = m.Lineage.Stamp(m.Leases.Revision())
	}
	return m.stamp
}

func markKey(m lineage.Mark) []byte {
	return binary.BigEndian.AppendUint64(append([]byte(markPrefix), byte(m.Series)), m.Index)
}

func storeMarks(w Writer, c lineage.Changes) {
	for _, m := range c.Added {
		value := binary.BigEndian.AppendUint32(nil, m.Digest)
		if m.Bare {
			value = append(value, 0)
		}
		w.Set(markKey(m), value)
	}
	for _, m := range c.Dropped {
		w.Delete(markKey(m))
	}
}

func loadMarks(r Reader, into *lineage.Record) error {
	fits := true
	err := scanKeys(r, markPrefix, "", func(key, value []byte) bool {
		key = key[len(markPrefix):]
		fits = len(key) == 1+8 && (len(value) == 4 || len(value) == 5) &&
			into.Load(lineage.Mark{Series: lineage.Series(key[0]), Index: binary.BigEndian.Uint64(key[1:]), Digest: binary.BigEndian.Uint32(value), Bare: len(value) == 5})
		return fits
	})
	if err == nil && !fits {
		return fmt.Errorf("%w: a digest of its history is malformed or missing", ErrCorrupt)
	}
	return err
}
