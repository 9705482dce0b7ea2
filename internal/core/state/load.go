package state

import (
	"errors"
	"fmt"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/codec"
	"tenure/internal/core/lease"
	"tenure/internal/core/wire"
)

// A start reads millions of shards and candidacies. They are parsed in place into records that are used again, so the
// only objects that it makes are the table's own.

func loadShards(r Reader, into *lease.Table) error {
	var s wire.Shard
	return loadInPlace(r, shardPrefix, func(f codec.Fields) bool {
		s = wire.Shard{}
		parseShard(f, &s)
		return f.Err() == nil && into.LoadShard(&s)
	})
}

func loadPages(r Reader, into *lease.Table) error {
	var page wire.CandidacyPage
	return loadInPlace(r, pagePrefix, func(f codec.Fields) bool {
		page = wire.CandidacyPage{Candidacies: page.Candidacies[:0]}
		parsePage(f, &page)
		return f.Err() == nil && into.LoadPage(&page)
	})
}

// loadInPlace gives each record to load, which reports whether it is well formed and fits with those before.
func loadInPlace(r Reader, prefix string, load func(codec.Fields) bool) error {
	var bad error
	f := codec.FieldsOf(nil)
	err := scanKeys(r, prefix, "", func(key, value []byte) bool {
		if !load(f.Another(value)) {
			bad = fmt.Errorf("%w: record %q is malformed, refers to another that is not there, or repeats one", ErrCorrupt, key)
		}
		return bad == nil
	})
	return errors.Join(err, bad)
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
