package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/encoding/protowire"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/membership"
	"tenure/internal/core/wire"
)

const maxPageBytes = 1 << 20 // With one more value of the largest size, half of the largest message.

// Lacks reports whether the caller has been told of anything that has not been applied here.
func (m *Memory) Lacks(c *pb.Call) bool { return !m.Includes(c.Stamp) }

// Includes is true of no stamp at all.
func (m *Memory) Includes(stamp []byte) bool { return len(stamp) == 0 || m.Lineage.Includes(stamp) }

// LookUp answers a read that any server may, and that needs no disk. The caller sees to it that the state is new enough.
func (m *Memory) LookUp(c *pb.Call) *pb.Answer {
	switch req := c.Request.(type) {
	case *pb.Call_GetLease:
		return &pb.Answer{Response: &pb.Answer_Lease{Lease: m.Leases.Lease(req.GetLease.Shard)}}
	case *pb.Call_Check:
		if refusal := m.Leases.Check(req.Check.Shard, lease.Token(req.Check.Token)); refusal != nil {
			return refusal.Answer()
		}
	}
	return &pb.Answer{}
}

// Query answers a read from the disk. The caller sees to it that the disk is new enough.
func Query(r Reader, c *pb.Call) (*pb.Answer, error) {
	switch req := c.Request.(type) {
	case *pb.Call_GetMeta:
		value, revision, err := getMeta(r, appendMetaKey(nil, req.GetMeta.Shard, req.GetMeta.Key))
		if revision == 0 {
			return pb.Refuse(pb.Reason_NOT_FOUND, "shard %s has no key %q", req.GetMeta.Shard, req.GetMeta.Key).Answer(), err
		}
		return &pb.Answer{Response: &pb.Answer_GetMeta{GetMeta: &pb.GetMetaResponse{Value: value, Revision: revision}}}, nil
	case *pb.Call_Retire:
		return tryRetire(r, req.Retire)
	case *pb.Call_ListMeta:
		page, err := listMeta(r, req.ListMeta)
		return &pb.Answer{Response: &pb.Answer_ListMeta{ListMeta: page}}, err
	default:
		page, err := ListLeases(r, c.GetListLeases())
		return &pb.Answer{Response: &pb.Answer_ListLeases{ListLeases: page}}, err
	}
}

// PageSize is how many items a list may return.
func PageSize(limit uint32) int {
	if limit == 0 {
		return pb.MaxPage
	}
	return int(min(limit, pb.MaxPage))
}

// ListLeases returns a page of the shards that are in the table, but for those that are retired and have no lease.
func ListLeases(r Reader, req *pb.ListLeasesRequest) (*pb.ListLeasesResponse, error) {
	page := &pb.ListLeasesResponse{}
	err := scan(r, shardPrefix+req.Prefix, shardPrefix+req.After, func(s *wire.Shard) bool {
		if s.OnlyKept || s.Retired && s.Token == 0 {
			return true
		}
		if len(page.Leases) == PageSize(req.Limit) {
			page.Next = page.Leases[len(page.Leases)-1].Shard
			return false
		}
		page.Leases = append(page.Leases, lease.Describe(s))
		return true
	})
	if cut, ok := errors.AsType[Unfinished](err); ok {
		page.Next = string(cut.Last[len(shardPrefix):])
		return page, nil
	}
	return page, err
}

// ScanHolders visits the shards that have the prefix and are above after, in order, until visit returns false. A vacant one has no
// token. It allocates nothing, so what visit is given is good only during the call.
func ScanHolders(r Reader, prefix, after string, visit func(shard, node, address []byte, token uint64) bool) error {
	var bad error
	err := scanKeys(r, shardPrefix+prefix, shardPrefix+after, func(key, record []byte) bool {
		node, address, token, ok := holderIn(record)
		if !ok {
			bad = fmt.Errorf("%w: record %q", ErrCorrupt, key)
		}
		return ok && visit(key[len(shardPrefix):], node, address, token)
	})
	return errors.Join(err, bad)
}

// holderIn reads three fields of a wire.Shard in place.
func holderIn(record []byte) (node, address []byte, token uint64, ok bool) {
	const tokenField, holderField, addressField = 2, 3, 6
	for len(record) > 0 {
		field, kind, size := protowire.ConsumeTag(record)
		if size < 0 {
			return nil, nil, 0, false
		}
		record = record[size:]
		switch field {
		case tokenField:
			token, size = protowire.ConsumeVarint(record)
		case holderField:
			node, size = protowire.ConsumeBytes(record)
		case addressField:
			address, size = protowire.ConsumeBytes(record)
		default:
			size = protowire.ConsumeFieldValue(field, kind, record)
		}
		if size < 0 {
			return nil, nil, 0, false
		}
		record = record[size:]
	}
	return node, address, token, true
}

// Head reads how far a stored state has got.
func Head(r Reader) (*wire.Head, error) {
	head := &wire.Head{}
	return head, get(r, HeadKey, head)
}

func listMeta(r Reader, req *pb.ListMetaRequest) (*pb.ListMetaResponse, error) {
	shard := string(appendMetaKey(nil, req.Shard, ""))
	page := &pb.ListMetaResponse{}
	size := 0
	var bad error
	err := scanKeys(r, shard+req.Prefix, shard+req.After, func(key, record []byte) bool {
		if len(page.Items) == PageSize(req.Limit) || size >= maxPageBytes {
			page.Next = page.Items[len(page.Items)-1].Key
			return false
		}
		item := &pb.ListMetaResponse_Item{Key: string(key[len(shard):])}
		item.Value, item.Revision, bad = decodeMeta(key, slices.Clone(record))
		page.Items = append(page.Items, item)
		size += len(key) + len(record)
		return bad == nil
	})
	if cut, ok := errors.AsType[Unfinished](err); ok {
		page.Next = string(cut.Last[len(shard):])
		return page, nil
	}
	return page, errors.Join(err, bad)
}

func appendMetaKey(b []byte, shard, key string) []byte {
	return append(append(append(append(b, metaPrefix...), shard...), 0), key...)
}

// getMeta returns revision zero for a key that is absent.
func getMeta(r Reader, key []byte) (value []byte, revision uint64, err error) {
	record, found, err := r.Get(key)
	if !found || err != nil {
		return nil, 0, err
	}
	return decodeMeta(key, record)
}

func decodeMeta(key, record []byte) (value []byte, revision uint64, err error) {
	if len(record) < 8 {
		return nil, 0, fmt.Errorf("%w: record %q", ErrCorrupt, key)
	}
	return record[8:], binary.BigEndian.Uint64(record), nil
}

// ClusterID reads which cluster a stored state is of.
func ClusterID(r Reader) (string, error) {
	config, err := Config(r)
	return config.GetClusterId(), err
}

// Config returns the configuration in force in a store.
func Config(r Reader) (*pb.Configuration, error) {
	members, err := Members(r)
	if err != nil {
		return nil, err
	}
	return members.Config(), nil
}

// Members reads a stored state's membership.
func Members(r Reader) (membership.State, error) {
	members := membership.State{Membership: &wire.Membership{}}
	err := get(r, membershipKey, members.Membership)
	if err == nil && len(members.Configurations) == 0 {
		err = fmt.Errorf("%w: it has no configuration", ErrCorrupt)
	}
	return members, err
}
