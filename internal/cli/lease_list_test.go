package cli

import (
	"context"
	"strconv"
	"strings"
	"testing"

	"google.golang.org/grpc"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
)

// pagedLeases notes how much had been printed when the last page with leases was asked for.
type pagedLeases struct {
	pb.LeaseServiceClient
	pages   [][]*pb.Lease
	out     strings.Builder
	printed int
}

func (p *pagedLeases) List(_ context.Context, r *pb.ListLeasesRequest, _ ...grpc.CallOption) (*pb.ListLeasesResponse, error) {
	i, _ := strconv.Atoi(r.After)
	if len(p.pages[i]) > 0 {
		p.printed = p.out.Len()
	}
	page := &pb.ListLeasesResponse{Leases: p.pages[i]}
	if i+1 < len(p.pages) {
		page.Next = strconv.Itoa(i + 1)
	}
	return page, nil
}

func TestLeasesArePrintedAsTheyComeAndAsOneList(t *testing.T) {
	wide, vacant, odd := &pb.Lease{Shard: "a/löng/name", Holder: "a-long-node", Token: 1234567}, &pb.Lease{Shard: "b"}, &pb.Lease{Shard: `c"]}`}
	for _, pages := range [][][]*pb.Lease{{nil}, {nil, {wide, vacant}, nil, {odd}, nil}} {
		for _, json := range []bool{false, true} {
			source, all := &pagedLeases{pages: pages}, &pb.ListLeasesResponse{}
			for _, page := range pages {
				all.Leases = append(all.Leases, page...)
			}
			var want strings.Builder
			paged, whole := &program{stdout: &source.out}, &program{stdout: &want}
			paged.JSON, whole.JSON = json, json
			if err := whole.print(all, leaseTable(all.Leases...)); err != nil {
				t.Fatal(err)
			}
			err := (&leaseList{}).Run(t.Context(), paged, &operator.Operator{Leases: source})
			if err != nil || source.out.String() != want.String() || len(all.Leases) > 0 && source.printed == 0 {
				t.Errorf("it printed %d bytes before the last page, and ended with %v after\n%s\nwant\n%s", source.printed, err, &source.out, &want)
			}
		}
	}
}
