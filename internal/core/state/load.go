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
	batch := make([]wire.Shard, 0, lease.Batch)
	var encoded []byte // What the batch's strings point into.
	var bad error
	load := func() {
		into.PrefetchRecords(batch)
		for i := 0; i < len(batch) && bad == nil; i++ {
			if !into.LoadShard(&batch[i]) {
				bad = misfit(shardPrefix + batch[i].Name)
			}
		}
		clear(batch)
		batch, encoded = batch[:0], encoded[:0]
	}
	fields := codec.FieldsOf(nil)
	err := scanKeys(r, shardPrefix, "", func(key, value []byte) bool {
		batch, encoded = batch[:len(batch)+1], append(encoded, value...)
		if parseShard(fields.Another(encoded[len(encoded)-len(value):]), &batch[len(batch)-1]); fields.Err() != nil {
			bad = misfit(string(key))
		} else if len(batch) == cap(batch) {
			load()
		}
		return bad == nil
	})
	load()
	return errors.Join(err, bad)
}

func loadPages(r Reader, into *lease.Table) error {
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
