package state

import (
	"encoding/binary"
	"errors"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/orders"
	"tenure/internal/core/registry"
	"tenure/internal/core/wire"
)

// A retired shard's metadata is deleted key by key, a page with each call. The leader lists the page as it would for any reader, and
// the log names the keys. So no update waits for a scan, and the store has no range tombstones, which cost Pebble quadratic time until they are flushed.
//
// A page ends when so much has been read. Its keys count for more, since they go in the log: at most 256 KiB of them.
const maxErasedBytes, keyWeight = 4 << 20, 16

// retiredPrefix makes the retired names the metadata of a shard that has no name, so that backups carry them.
const retiredPrefix = metaPrefix + "\x00"

// erasedMark is the value of a name some of whose metadata has been deleted. Others have none.
const erasedMark = "e"

func storeRetirements(w Writer, all []orders.Retirement) {
	for _, r := range all {
		switch key, record := []byte(retiredPrefix+r.Shard), binary.BigEndian.AppendUint64(nil, r.Revision); {
		case r.Revision == 0:
			w.Delete(key)
		case r.Erased:
			w.Set(key, append(record, erasedMark...))
		default:
			w.Set(key, record)
		}
	}
}

func loadRetirements(r Reader, into *registry.Table) error {
	var all []orders.Retirement
	var bad error
	err := scanKeys(r, retiredPrefix, "", func(key, record []byte) bool {
		var retirement orders.Retirement
		retirement, bad = decodeRetirement(key, record)
		all = append(all, retirement)
		return bad == nil
	})
	into.LoadRetirements(all)
	return errors.Join(err, bad)
}

func decodeRetirement(key, record []byte) (orders.Retirement, error) {
	value, revision, err := decodeMeta(key, record)
	return orders.Retirement{Shard: string(key[len(retiredPrefix):]), Revision: revision, Erased: string(value) == erasedMark}, err
}

// erase finishes a Retire that has been through the table.
func (s *Storer) erase(w Writer, write Write) *pb.Answer {
	if write.Refusal != nil {
		return write.Refusal.Answer()
	}
	r := write.Call.GetRetire()
	for i, of := range r.Erase {
		for _, key := range of.GetKeys() {
			s.key = appendMetaKey(s.key[:0], r.Shards[i], key)
			w.Delete(s.key)
			s.large.forget(s.key)
		}
	}
	return &pb.Answer{}
}

// tryRetire answers a dry run. Only the store can tell a mistyped name from that of a shard which has nothing left but its metadata.
func tryRetire(from Reader, r *pb.RetireRequest) (*pb.Answer, error) {
	retired := 0 // So many of the first shards are.
	for i, name := range r.Shards {
		_, found, err := from.Get([]byte(retiredPrefix + name))
		if err != nil {
			return nil, err
		}
		if refusal, err := refuseRetire(from, r, name, found); refusal != nil || err != nil {
			return refusal.Answer(), err
		}
		if found && retired == i && !r.Undo && !r.KeepMetadata {
			retired++
		}
	}
	if r.Undo {
		return tryUndo(from, r)
	}
	if retired == 0 {
		return &pb.Answer{Response: &pb.Answer_Retire{Retire: &pb.RetireResponse{}}}, nil
	}
	page, err := toErase(from, r.Shards[:retired], r.After)
	return &pb.Answer{Response: &pb.Answer_Retire{Retire: page}}, err
}

// tryUndo refuses to bring a shard back with only some of its keys. If it has more tombstones to pass than one read may, it says where to go on.
func tryUndo(from Reader, r *pb.RetireRequest) (*pb.Answer, error) {
	for i, after := 0, r.After; i < len(r.Shards); i, after = i+1, "" {
		key := []byte(retiredPrefix + r.Shards[i])
		record, _, err := from.Get(key)
		if err != nil {
			return nil, err
		}
		if retirement, err := decodeRetirement(key, record); err != nil {
			return nil, err
		} else if !retirement.Erased {
			continue
		}
		switch left, err := toErase(from, r.Shards[i:i+1], after); {
		case err != nil:
			return nil, err
		case len(left.Erase[0].Keys) > 0:
			return pb.Refuse(pb.Reason_CONFLICT, "only a part of the metadata of shard %s has been deleted; run `tenure lease retire` to its end first", r.Shards[i]).Answer(), nil
		case left.Done == 0:
			return &pb.Answer{Response: &pb.Answer_Retire{Retire: &pb.RetireResponse{Done: uint32(i), Next: left.Next}}}, nil
		}
	}
	return &pb.Answer{Response: &pb.Answer_Retire{Retire: &pb.RetireResponse{}}}, nil
}

// toErase returns the first keys of the shards. The cursor spares it the tombstones that earlier calls have left.
func toErase(from Reader, shards []string, after string) (*pb.RetireResponse, error) {
	page := &pb.RetireResponse{Next: after}
	keys, bytes, more := 0, 0, false
	for _, name := range shards {
		shard, found := string(appendMetaKey(nil, name, "")), &pb.Keys{}
		page.Erase = append(page.Erase, found)
		err := scanKeys(from, shard, shard+page.Next, func(key, record []byte) bool {
			if more = keys >= pb.MaxErased || bytes >= maxErasedBytes; more {
				return false
			}
			page.Next = string(key[len(shard):])
			if page.Next == pb.IntentKey { // The retirement may be undone while that promotion can still take effect.
				return true
			}
			found.Keys = append(found.Keys, page.Next)
			keys++
			bytes += keyWeight*len(page.Next) + len(record)
			return true
		})
		if cut, ok := errors.AsType[Unfinished](err); ok {
			page.Next = string(cut.Last[len(shard):])
			return page, nil
		}
		if more || err != nil {
			return page, err
		}
		page.Done++
		page.Next = ""
	}
	return page, nil
}

func refuseRetire(from Reader, r *pb.RetireRequest, name string, retired bool) (*pb.Refusal, error) {
	record := &wire.Shard{}
	switch err := get(from, []byte(shardPrefix+name), record); {
	case err != nil:
		return nil, err
	case r.Undo && !retired:
		return orders.RefuseNotRetired(name), nil
	case record.Token != 0 && !r.Undo && !r.KeepMetadata:
		return orders.RefuseRetiringHeld(name, record.Holder), nil
	case retired, record.Name != "":
		return nil, nil
	}
	found := false
	err := scanKeys(from, string(appendMetaKey(nil, name, "")), "", func(_, _ []byte) bool {
		found = true
		return false
	})
	if _, littered := errors.AsType[Unfinished](err); found || littered { // Keys that have been deleted show that the name is right too.
		return nil, nil
	}
	return pb.Refuse(pb.Reason_NOT_FOUND, "shard %s has no holder, no candidate and no metadata; check its name", name), err
}
