package state

import (
	"encoding/binary"
	"errors"
	"hash/crc32"

	"tenure/internal/core/keyspace"
	"tenure/internal/core/lineage"
	"tenure/internal/core/wire"
)

// A digest covers what callers can be told: the revision, etcd's keys, the metadata, the nodes and the leases. It leaves out the rest
// of each record, which two builds may have written differently while they served side by side. To change what it covers needs a new
// wire.Version, since only builds of one version compare their digests.
var digested = []struct {
	prefix string
	// facts returns nil for a record that does not count.
	facts func(key, record []byte) ([]byte, error)
}{
	{keyspace.KeyPrefix, wholeRecord}, {metaPrefix, wholeRecord}, {nodePrefix, factsOfNode}, {shardPrefix, factsOfShard},
}

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Digest hashes a slice of the state, which must not change meanwhile. The slice begins at a key, and has about so many bytes.
// The next slice begins at next, which is empty after the last.
func Digest(r Reader, from string, bytes int) (digest *wire.Digest, next string, err error) {
	head, err := Head(r)
	if err != nil {
		return nil, "", err
	}
	// Two histories can reach one index, and are another matter (package lineage).
	history, _, err := r.Get(markKey(lineage.Mark{Index: head.Applied.GetIndex()}))
	digest = &wire.Digest{Index: head.Applied.GetIndex(), History: history, Version: wire.Version, From: []byte(from)}
	hash := crc32.New(castagnoli)
	hash.Write(binary.AppendUvarint(nil, head.Revision))
	for _, part := range digested {
		if err != nil || next != "" {
			break
		}
		var bad error
		var lengths []byte
		err = r.Scan([]byte(max(from, part.prefix)), keyspace.PrefixEnd([]byte(part.prefix)), func(key, record []byte) bool {
			var facts []byte
			if facts, bad = part.facts(key, record); facts == nil {
				return bad == nil
			}
			if bytes <= 0 {
				next = string(key)
				return false
			}
			lengths = binary.AppendUvarint(binary.AppendUvarint(lengths[:0], uint64(len(key))), uint64(len(facts)))
			hash.Write(lengths)
			hash.Write(key)
			hash.Write(facts)
			bytes -= len(key) + len(facts)
			return true
		})
		err = errors.Join(err, bad)
	}
	digest.Sum = hash.Sum32()
	return digest, next, err
}

func wholeRecord(_, record []byte) ([]byte, error) { return record, nil }

func factsOfNode(key, record []byte) ([]byte, error) {
	n := &wire.Node{}
	if err := decode(key, record, n); err != nil {
		return nil, err
	}
	return wire.Encode(&wire.Node{Name: n.Name, Incarnation: n.Incarnation, Address: n.Address, Zone: n.Zone, Drained: n.Drained}), nil
}

func factsOfShard(key, record []byte) ([]byte, error) {
	s := &wire.Shard{}
	if err := decode(key, record, s); err != nil || s.Token == 0 {
		return nil, err
	}
	return wire.Encode(&wire.Shard{Holder: s.Holder, Token: s.Token, Incarnation: s.Incarnation, TtlNs: s.TtlNs, Address: s.Address}), nil
}
