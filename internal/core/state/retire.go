package state

import (
	"encoding/binary"
	"errors"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lease"
	"tenure/internal/core/wire"
)

// A retired shard's metadata is deleted key by key, a little with each call, and the caller repeats the call. So the store is never
// busy with it for long, and has no range tombstones, which cost Pebble quadratic time until they are flushed.
const maxErasedKeys, maxErasedBytes = 4096, 4 << 20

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
func (s *Storer) erase(w Writer, write Write) (*pb.Answer, error) {
	if write.Refusal != nil {
		return write.Refusal.Answer(), nil
	}
	r := write.Call.GetRetire()
	response := &pb.RetireResponse{Done: uint32(len(r.Shards))}
	var keys []string
	var err error
	if !r.Undo && !r.KeepMetadata {
		keys, response, err = toErase(w, r)
	}
	for _, key := range keys {
		w.Delete([]byte(key))
		s.large.forget([]byte(key))
	}
	return &pb.Answer{Response: &pb.Answer_Retire{Retire: response}}, err
}

// toErase returns the first keys of the shards. The cursor spares it the tombstones that earlier calls have left.
func toErase(from Reader, r *pb.RetireRequest) (keys []string, response *pb.RetireResponse, err error) {
	response = &pb.RetireResponse{Next: r.After}
	bytes, more := 0, false
	for _, name := range r.Shards {
		shard := string(appendMetaKey(nil, name, ""))
		err = scanKeys(from, shard, shard+response.Next, func(key, record []byte) bool {
			more = len(keys) >= maxErasedKeys || bytes >= maxErasedBytes
			if !more {
				keys = append(keys, string(key))
				bytes += len(record)
				response.Next = string(key[len(shard):])
			}
			return !more
		})
		if more || err != nil {
			break
		}
		response.Done++
		response.Next = ""
	}
	response.Deleted = uint32(len(keys))
	return keys, response, err
}

// tryRetire answers a dry run. Only the store can tell a mistyped name from that of a shard which has nothing left but its metadata.
func tryRetire(from Reader, r *pb.RetireRequest) (*pb.Answer, error) {
	for _, name := range r.Shards {
		if refusal, err := refuseRetire(from, r, name); refusal != nil || err != nil {
			return refusal.Answer(), err
		}
	}
	return &pb.Answer{Response: &pb.Answer_Retire{Retire: &pb.RetireResponse{}}}, nil
}

func refuseRetire(from Reader, r *pb.RetireRequest, name string) (*pb.Refusal, error) {
	record := &wire.Shard{}
	_, retired, err := from.Get([]byte(retiredPrefix + name))
	switch err = errors.Join(err, get(from, []byte(shardPrefix+name), record)); {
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
	err = scanKeys(from, string(appendMetaKey(nil, name, "")), "", func(_, _ []byte) bool {
		found = true
		return false
	})
	if _, littered := errors.AsType[Unfinished](err); found || littered { // Keys that have been deleted show that the name is right too.
		return nil, nil
	}
	return pb.Refuse(pb.Reason_NOT_FOUND, "shard %s has no holder, no candidate and no metadata; check its name", name), err
}
