package lineage

import (
	"encoding/binary"
	"hash/crc32"
)

// A Stamp names a history. To callers it is opaque, except that a later one of the same history compares as greater. Big-endian:
//
//	revision (8)  index (8)  the last digest of each series (3 x 4)  a checksum of the cluster's id and of all that (4)
type Stamp []byte

const (
	indexAt    = 8
	digestsAt  = 16
	checksumAt = digestsAt + 4*int(allSeries)
	stampBytes = checksumAt + 4
)

// Stamp names the history so far, which has reached a revision. It is nil until the digests begin.
func (r *Record) Stamp(revision uint64) Stamp {
	if !r.begun() {
		return nil
	}
	s := binary.BigEndian.AppendUint64(make([]byte, 0, stampBytes), revision)
	s = binary.BigEndian.AppendUint64(s, r.tip().Index)
	for series := range allSeries {
		s = binary.BigEndian.AppendUint32(s, r.last(series).Digest)
	}
	return binary.BigEndian.AppendUint32(s, crc32.Update(r.cluster, castagnoli, s))
}

// IsOf reports whether the stamp is whole, and was made by the cluster with that id. Any other is no evidence of anything.
func (s Stamp) IsOf(cluster string) bool { return s.madeBy(digestOfCluster(cluster)) }

func (s Stamp) madeBy(cluster uint32) bool {
	return len(s) == stampBytes && binary.BigEndian.Uint32(s[checksumAt:]) == crc32.Update(cluster, castagnoli, s[:checksumAt])
}

// Revision is how far a whole stamp's history had got.
func (s Stamp) Revision() uint64 { return binary.BigEndian.Uint64(s) }

func (s Stamp) index() uint64 { return binary.BigEndian.Uint64(s[indexAt:]) }

func (s Stamp) digest(series Series) uint32 { return binary.BigEndian.Uint32(s[digestsAt+4*series:]) }
