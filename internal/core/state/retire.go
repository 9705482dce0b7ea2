package state

import (
	"encoding/binary"
	"errors"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/wire"
)

// A retired shard's metadata is deleted key by key, a page with each call. The leader lists the page as it would for any reader, and
// the log names the keys. So no update waits for a scan, and the store has no range tombstones, which cost Pebble quadratic time until they are flushed.
//
// A page ends when so much has been read. Its keys count for more, since they go in the log: at most 256 KiB of them.
const maxErasedBytes, keyWeight = 4 << 20, 16

// retiredPrefix makes the retired names the metadata of a shard that has no name, so that backups carry them.
const retiredPrefix = metaPrefix + "\x00"

func storeRetirements(w Writer, all []lease.Retirement) {
	for _, r := range all {
		if key := []byte(retiredPrefix + r.Shard); r.Revision == 0 {
			w.Delete(key)
		} else {
			w.Set(key, binary.BigEndian.AppendUint64(nil, r.Revision))
		}
	}
}

func loadRetirements(r Reader, into *lease.Table) error {
	var all []lease.Retirement
	var bad error
	err := scanKeys(r, retiredPrefix, "", func(key, record []byte) bool {
		retirement := lease.Retirement{Shard: string(key[len(retiredPrefix):])}
		_, retirement.Revision, bad = decodeMeta(key, record)
		all = append(all, retirement)
		return bad == nil
	})
	into.LoadRetirements(all)
	return errors.Join(err, bad)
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
	page, err := toErase(from, r.Shards[:retired], r.After)
	return &pb.Answer{Response: &pb.Answer_Retire{Retire: page}}, err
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
		return lease.RefuseNotRetired(name), nil
	case record.Token != 0 && !r.Undo && !r.KeepMetadata:
		return lease.RefuseRetiringHeld(name, record.Holder), nil
	case retired || record.Name != "":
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
