package state

import (
	"errors"
	"fmt"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/codec"
	"tenure/internal/core/lease"
	"tenure/internal/core/registry"
	"tenure/internal/core/wire"
)

// A start reads millions of shards and candidacies. They are parsed in place into records that are used again, so the
// only objects that it makes are the table's own.

// loadInBatches parses the records with a prefix, a few at a time, so that their misses of the cache can overlap. load is given
// each batch, and returns the name of a record that does not fit with those before, if there is one.
func loadInBatches[T any](r Reader, prefix string, parse func(codec.Fields, *T), load func([]T) (misfit string, ok bool)) error {
	batch := make([]T, 0, lease.Batch)
	var encoded []byte // What the batch's strings point into.
	var bad error
	flush := func() {
		if name, ok := load(batch); !ok {
			bad = misfit(prefix + name)
		}
		clear(batch)
		batch, encoded = batch[:0], encoded[:0]
	}
	fields := codec.FieldsOf(nil)
	err := scanKeys(r, prefix, "", func(key, value []byte) bool {
		batch, encoded = batch[:len(batch)+1], append(encoded, value...)
		if parse(fields.Another(encoded[len(encoded)-len(value):]), &batch[len(batch)-1]); fields.Err() != nil {
			bad = misfit(string(key))
		} else if len(batch) == cap(batch) {
			flush()
		}
		return bad == nil
	})
	if bad == nil {
		flush()
	}
	return errors.Join(err, bad)
}

// loadClaims reads the candidacies and the records, which take about as long as each other.
func loadClaims(r Reader, into *registry.Table) error {
	pages, records := func() error { return loadPages(r, into) }, func() error { return loadRecords(r, into) }
	if parallel, ok := r.(Parallel); ok {
		return parallel.Both(pages, records)
	}
	return errors.Join(pages(), records())
}

func loadShards(r Reader, into *registry.Table) error {
	return loadInBatches(r, shardPrefix, parseShard, func(batch []wire.Shard) (string, bool) {
		into.PrefetchRecords(batch)
		for i := range batch {
			if !into.LoadShard(&batch[i]) {
				return batch[i].Name, false
			}
		}
		return "", true
	})
}

func loadPages(r Reader, into *registry.Table) error {
	var page wire.CandidacyPage
	var bad error
	fields := codec.FieldsOf(nil)
	err := scanKeys(r, pagePrefix, "", func(key, value []byte) bool {
		page = wire.CandidacyPage{Candidacies: page.Candidacies[:0]}
		if parsePage(fields.Another(value), &page); fields.Err() != nil || !into.LoadPage(&page) {
			bad = misfit(string(key))
		}
		return bad == nil
	})
	return errors.Join(err, bad)
}

// A parsedRecord has room for its quorum.
type parsedRecord struct {
	wire.History
	quorum  pb.Quorum
	members [3]string
}

func loadRecords(r Reader, into *registry.Table) error {
	var members []string
	return loadInBatches(r, recordPrefix, parseRecord, func(batch []parsedRecord) (string, bool) {
		members = members[:0]
		for i := range batch {
			members = append(members, batch[i].quorum.Members...)
		}
		into.PrefetchMembers(members)
		for i := range batch {
			if !into.LoadRecord(&batch[i].History) {
				return batch[i].Shard, false
			}
		}
		return "", true
	})
}

func misfit(key string) error {
	return fmt.Errorf("%w: record %q is malformed, refers to another that is not there, or repeats one", ErrCorrupt, key)
}

func parseShard(f codec.Fields, s *wire.Shard) {
	for f.Next() {
		switch f.Tag {
		case 1<<3 | codec.Sized:
			s.Name = f.Text()
		case 2<<3 | codec.Varint:
			s.Token = f.Number
		case 3<<3 | codec.Sized:
			s.Holder = f.Text()
		case 4<<3 | codec.Varint:
			s.Incarnation = f.Number
		case 5<<3 | codec.Varint:
			s.TtlNs = int64(f.Number)
		case 6<<3 | codec.Sized:
			s.Address = f.Text()
		case 7<<3 | codec.Varint:
			s.RequestId = f.Number
		case 20<<3 | codec.Varint:
			s.MovedAt = f.Number
		case 26<<3 | codec.Varint:
			s.LastToken = f.Number
		default:
			f.Merge(s)
		}
	}
}

func parsePage(f codec.Fields, page *wire.CandidacyPage) {
	for f.Next() {
		if f.Tag == 3<<3|codec.Sized {
			c := codec.Element(&f, &page.Candidacies)
			*c = pb.Candidacy{}
			codec.Candidacy(f.Inner(), c)
		} else {
			f.Merge(page)
		}
	}
}

func parseRecord(f codec.Fields, h *parsedRecord) {
	for f.Next() {
		switch f.Tag {
		case 1<<3 | codec.Sized:
			h.Shard = f.Text()
		case 2<<3 | codec.Varint:
			h.Kind = wire.PositionKind(f.Number)
		case 3<<3 | codec.Varint:
			h.KnownEpoch = f.Number
		case 4<<3 | codec.Varint:
			h.KnownOffset = f.Number
		case 12<<3 | codec.Varint:
			h.QuorumSetAt = f.Number
		case 13<<3 | codec.Varint:
			h.ReadAt = f.Number
		case 11<<3 | codec.Sized:
			h.Quorum, h.quorum.Members = &h.quorum, h.members[:0]
			codec.Quorum(f.Inner(), h.Quorum)
		case 18<<3 | codec.Sized:
			h.Payer = f.Text()
		default:
			f.Merge(&h.History)
		}
	}
}
