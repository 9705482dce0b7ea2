package state

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"tenure/internal/core/keyspace"
	"tenure/internal/core/lineage"
	"tenure/internal/core/wire"
)

// A digest covers what callers can be told: the revision, etcd's keys, the metadata, the nodes, the leases and their sponsors. It leaves out the rest
// of each record, which two builds may have written differently while they served side by side. To change what it covers needs a new
// wire.Version, since only builds of one version compare their digests.
var digested = []struct {
	prefix string
	facts  facts
}{
	{keyspace.KeyPrefix, wholeRecord},
	{sponsoredPrefix, wholeRecord},
	{metaPrefix, wholeRecord},
	{nodePrefix, fieldsOf(&wire.Node{}, "name", "incarnation", "address", "zone", "drained", "berth")},
	{shardPrefix, fieldsOf(&wire.Shard{}, "token", "holder", "incarnation", "ttl_ns", "address")},
}

// A facts appends the part of a record that a digest covers. A record with no such part does not count, as that of a vacant shard.
type facts func(to, record []byte) []byte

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
	hash := sha256.New() // The store's files have a CRC. With one here too, damage that passed the first would pass the second.
	hash.Write(protowire.AppendVarint(nil, head.Revision))
	var covered []byte
	for _, part := range digested {
		if err != nil || next != "" {
			break
		}
		err = r.Scan([]byte(max(from, part.prefix)), keyspace.PrefixEnd([]byte(part.prefix)), func(key, record []byte) bool {
			covered = part.facts(covered[:0], record)
			switch {
			case len(covered) == 0:
			case bytes <= 0:
				next = string(key)
			default:
				covered = protowire.AppendBytes(protowire.AppendVarint(covered, uint64(len(covered))), key)
				hash.Write(covered)
				bytes -= len(covered)
			}
			return next == ""
		})
	}
	digest.Sum = binary.BigEndian.Uint32(hash.Sum(nil))
	return digest, next, err
}

func wholeRecord(to, record []byte) []byte { return append(to, record...) }

// fieldsOf picks fields from an encoded record that has the first of them. To decode it would make garbage,
// for which the leader's loop would pay.
func fieldsOf(m proto.Message, names ...protoreflect.Name) facts {
	var numbers []protowire.Number
	for _, name := range names {
		numbers = append(numbers, m.ProtoReflect().Descriptor().Fields().ByName(name).Number())
	}
	return func(to, record []byte) []byte {
		picked, counts := to, false
		for len(record) > 0 {
			number, _, size := protowire.ConsumeField(record)
			if size < 0 {
				return append(to, record...) // It is damaged, and so will differ.
			}
			if slices.Contains(numbers, number) {
				picked = append(picked, record[:size]...)
			}
			counts = counts || number == numbers[0]
			record = record[size:]
		}
		if !counts {
			return to
		}
		return picked
	}
}
