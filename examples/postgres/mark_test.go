//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"hash/crc32"
	"testing"

	"google.golang.org/grpc"

	pb "tenure/api/tenure/v1"
)

// oneKey is as much of Tenure as a marker needs. While it is slow, it keeps each write for later.
type oneKey struct {
	pb.MetaServiceClient
	mark     position
	revision uint64
	slow     bool
	late     []*pb.PutRequest
}

func (k *oneKey) Put(_ context.Context, put *pb.PutRequest, _ ...grpc.CallOption) (*pb.WriteResponse, error) {
	switch {
	case k.slow:
		k.late = append(k.late, put)
		return nil, context.DeadlineExceeded
	case put.IfRevision != nil && *put.IfRevision != k.revision:
		return nil, errors.New("conflict")
	}
	k.revision++
	return &pb.WriteResponse{Revision: k.revision}, json.Unmarshal(put.Value, &k.mark)
}

func (k *oneKey) marker(end lsn) *marker {
	revision := k.revision
	return &marker{meta: k, history: history{{}}, put: &pb.PutRequest{IfRevision: &revision}, end: end}
}

func TestAWriteThatLandsLateDoesNotLowerTheMark(t *testing.T) {
	tenure := &oneKey{}
	first := tenure.marker(0)
	if err := first.raise(t.Context(), 8); err != nil {
		t.Fatal(err)
	}
	tenure.slow = true
	if first.raise(t.Context(), 16) == nil {
		t.Fatal("a write that has timed out is taken for a mark")
	}
	tenure.slow = false
	if err := tenure.marker(8).raise(t.Context(), 24); err != nil {
		t.Fatal(err)
	}
	if _, err := tenure.Put(t.Context(), tenure.late[0]); tenure.mark.End != 24 {
		t.Errorf("the mark is at %d, and the late write has ended with %v", tenure.mark.End, err)
	}
}

func TestTheMarkIsTheEndOfAWholeRecord(t *testing.T) {
	const end, second, third = firstPageHeader + length, pageSize, 2 * pageSize
	// next has the first record followed by one of that many bytes, of which only the first page is there.
	next := func(bytes uint32) func([]byte) {
		return func(s []byte) {
			clear(s[second:])
			record := s[end:second]
			native.PutUint32(record, bytes)
			native.PutUint32(record[20:], crc32.Update(crc32.Checksum(record[recordHeader:], castagnoli), castagnoli, record[:20]))
		}
	}
	for name, test := range map[string]struct {
		harm          func([]byte)
		flushed, mark lsn
		fails         bool
	}{
		"within a page":                {harm: next(pageSize), flushed: end, mark: end},
		"within a record":              {harm: next(pageSize), flushed: second, mark: end},
		"a record ends with the page":  {harm: next(second - end), flushed: second, mark: second},
		"the WAL before it is missing": {harm: next(second - end), flushed: third, fails: true},
	} {
		t.Run(name, func(t *testing.T) {
			writeWAL(t, test.harm)
			tenure := &oneKey{mark: position{End: size}}
			err := tenure.marker(size+firstPageHeader).raise(t.Context(), size+test.flushed)
			if (err != nil) != test.fails || tenure.mark.End != size+test.mark {
				t.Errorf("the mark is at %d: %v", tenure.mark.End-size, err)
			}
		})
	}
}
