package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/keyspace"
	"tenure/internal/core/lease"
	"tenure/internal/core/wire"
)

const maxPageBytes = 1 << 20 // With one more value of the largest size, half of the largest message.

// A list that matches little would otherwise keep a reader for the whole table. Harrowgate's takes 15 pages.
const maxScanned = 8192

// Query answers a read from the disk. The caller sees to it that the disk is new enough, and heeds pb.NeedsView.
func Query(r Reader, c *pb.Call) (*pb.Answer, error) {
	switch req := c.Request.(type) {
	case *pb.Call_GetMeta:
		value, revision, err := getMeta(r, appendMetaKey(nil, req.GetMeta.Shard, req.GetMeta.Key))
		if revision == 0 {
			return pb.Refuse(pb.Reason_NOT_FOUND, "shard %s has no key %q", req.GetMeta.Shard, req.GetMeta.Key).Answer(), err
		}
		return &pb.Answer{Response: &pb.Answer_GetMeta{GetMeta: &pb.GetMetaResponse{Value: value, Revision: revision}}}, nil
	case *pb.Call_ListMeta:
		page, err := listMeta(r, req.ListMeta)
		return &pb.Answer{Response: &pb.Answer_ListMeta{ListMeta: page}}, err
	case *pb.Call_ListShards:
		page, err := listShards(r, req.ListShards)
		return &pb.Answer{Response: &pb.Answer_ListShards{ListShards: page}}, err
	case *pb.Call_Keyspace:
		return queryKeyspace(r, req.Keyspace)
	default:
		page, err := ListLeases(r, c.GetListLeases())
		return &pb.Answer{Response: &pb.Answer_ListLeases{ListLeases: page}}, err
	}
}

func queryKeyspace(r Reader, req *pb.KeyspaceRequest) (*pb.Answer, error) {
	head, err := Head(r)
	if err != nil {
		return nil, err
	}
	response, err := keyspace.Query(r, req)
	return keyspaceAnswer(head, response), blame(err)
}

func keyspaceAnswer(head *wire.Head, response *pb.KeyspaceResponse) *pb.Answer {
	response.Term = keyspace.Term(head.Applied, head.FirstRevision)
	return &pb.Answer{Response: &pb.Answer_Keyspace{Keyspace: response}}
}

// PageSize is how many items a list may return.
func PageSize(limit uint32) int {
	if limit == 0 {
		return pb.MaxPage
	}
	return int(min(limit, pb.MaxPage))
}

// ListLeases returns a page of the shards that have a holder or a candidate.
func ListLeases(r Reader, req *pb.ListLeasesRequest) (*pb.ListLeasesResponse, error) {
	page := &pb.ListLeasesResponse{}
	scanned, last := 0, ""
	return page, scan(r, shardPrefix+req.Prefix, shardPrefix+req.After, func(s *wire.Shard) bool {
		if len(page.Leases) == PageSize(req.Limit) || scanned == maxScanned {
			page.Next = last
			return false
		}
		scanned++
		last = s.Name
		if wanted(req, s) {
			page.Leases = append(page.Leases, lease.Describe(s))
		}
		return true
	})
}

func wanted(req *pb.ListLeasesRequest, s *wire.Shard) bool {
	if req.Node != "" && s.Holder != req.Node {
		return false
	}
	return !req.Unled || s.Token == 0 || s.Revoked
}

// Head reads how far a stored state has got.
func Head(r Reader) (*wire.Head, error) {
	head := &wire.Head{}
	return head, get(r, HeadKey, head)
}

// Bans reads which certificates a stored state has cut off.
func Bans(r Reader) ([]*pb.Ban, error) {
	record := &wire.Bans{}
	err := get(r, bansKey, record)
	return record.Bans, err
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
	return page, errors.Join(err, bad)
}

// listShards reads the first key of each shard, and skips the rest.
func listShards(r Reader, req *pb.ListShardsRequest) (*pb.ListShardsResponse, error) {
	page := &pb.ListShardsResponse{}
	for after, read := req.After, 0; ; {
		var name string
		err := scanKeys(r, metaPrefix+req.Prefix, string(appendMetaKey(nil, after, "\xff")), func(key, record []byte) bool {
			name, _, _ = strings.Cut(string(key[len(metaPrefix):]), "\x00")
			read += len(record)
			return false
		})
		switch {
		case err != nil, name == "":
			return page, err
		case len(page.Shards) == PageSize(req.Limit), len(page.Shards) > 0 && read >= maxPageBytes:
			page.Next = after
			return page, nil
		}
		_, known, err := r.Get([]byte(shardPrefix + name))
		if err != nil {
			return nil, err
		}
		page.Shards = append(page.Shards, &pb.ListShardsResponse_Shard{Name: name, Abandoned: !known})
		after = name
	}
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

// Config reads the configuration in force in a stored state.
func Config(r Reader) (*pb.Configuration, error) {
	members := &wire.Membership{}
	if err := get(r, membershipKey, members); err != nil {
		return nil, err
	} else if len(members.Configurations) == 0 {
		return nil, fmt.Errorf("%w: it has no configuration", ErrCorrupt)
	}
	return members.Configurations[len(members.Configurations)-1], nil
}

// ClusterID reads which cluster a stored state is of.
func ClusterID(r Reader) (string, error) {
	config, err := Config(r)
	return config.GetClusterId(), err
}

// ScanOutliving visits every record for which Outlives holds, in order, until visit returns false.
func ScanOutliving(r Reader, visit func(key, record []byte) bool) error {
	more := true
	err := scanKeys(r, keyspace.Prefix, "", func(key, record []byte) bool {
		more = visit(key, record)
		return more
	})
	if err != nil || !more {
		return err
	}
	return scanKeys(r, metaPrefix, "", visit)
}
