package state

import (
	"fmt"
	"slices"
	"testing"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

func TestAFilteredListLooksAtABoundedNumberOfShardsInEachPage(t *testing.T) {
	disk := records{}
	for i := range 2*maxScanned + 1 {
		s := &wire.Shard{Name: fmt.Sprintf("%05d", i), Holder: "many", Token: uint64(i + 1), Revoked: i == maxScanned-1}
		switch i {
		case 0:
			s.Holder = "few"
		case 2 * maxScanned:
			s.Holder, s.Token = "", 0
		}
		record, _ := proto.Marshal(s)
		disk[shardPrefix+s.Name] = string(record)
	}
	for request, want := range map[*pb.ListLeasesRequest][]string{
		{Node: "few"}:               {"[00000]", "[]", "[]"},
		{Unled: true}:               {"[08191]", "[]", "[16384]"},
		{Unled: true, Node: "many"}: {"[08191]", "[]", "[]"},
	} {
		var pages []string
		for more := true; more; more = request.After != "" {
			page, err := ListLeases(disk, request)
			if err != nil {
				t.Fatal(err)
			}
			var shards []string
			for _, l := range page.Leases {
				shards = append(shards, l.Shard)
			}
			pages = append(pages, fmt.Sprint(shards))
			request.After = page.Next
		}
		if !slices.Equal(pages, want) {
			t.Errorf("the pages of %v are %v, want %v", request, pages, want)
		}
	}
}
