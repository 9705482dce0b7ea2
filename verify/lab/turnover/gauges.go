package turnover

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/cli/operator"
	"tenure/verify/lab/process"
	"tenure/verify/lab/system"
)

// A Server is one that is measured.
type Server struct {
	system.Server
	*process.Process
	system.Gauge
}

// A Reading is the cluster at one moment. Each figure of a server is that of the server with the most.
type Reading struct {
	Nodes, Shards, WithMetadata int
	Term                        uint64
	// Heap is what is left after a collection, and Resident includes what Go has yet to give back.
	Heap, Resident int64
	// The log is cut to a fixed length, which a new cluster has yet to reach. State is all else on the disk.
	State, Log int64
	// How long it takes to list them all, and the longest that one page takes.
	ListNodes, ListShards, ListMetadata, Page time.Duration
}

// Headings go above the cells of a Reading.
const Headings = "nodes\tshards\twith metadata\theap MB\tresident MB\tstate MB\tlog MB\tlist nodes ms\tlist shards ms\tlist metadata ms\tslowest page ms\tterm"

// Cells are separated by tabs.
func (r Reading) Cells() string {
	ms := func(d time.Duration) float64 { return d.Seconds() * 1000 }
	return fmt.Sprintf("%d\t%d\t%d\t%d\t%d\t%.1f\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%d", r.Nodes, r.Shards, r.WithMetadata, r.Heap/1e6, r.Resident/1e6,
		float64(r.State)/1e6, r.Log/1e6, ms(r.ListNodes), ms(r.ListShards), ms(r.ListMetadata), ms(r.Page), r.Term)
}

// Read measures the cluster.
func Read(ctx context.Context, o *operator.Operator, servers []Server) (r Reading, err error) {
	r.Nodes, r.ListNodes, err = r.list(func(after string) (int, string, error) {
		page, err := o.Nodes.List(ctx, &pb.ListNodesRequest{After: after})
		return len(page.GetNodes()), page.GetNext(), err
	})
	if err != nil {
		return r, err
	}
	r.Shards, r.ListShards, err = r.list(func(after string) (int, string, error) {
		page, err := o.Leases.List(ctx, &pb.ListLeasesRequest{After: after})
		return len(page.GetLeases()), page.GetNext(), err
	})
	if err != nil {
		return r, err
	}
	r.WithMetadata, r.ListMetadata, err = r.list(func(after string) (int, string, error) {
		page, err := o.Meta.Shards(ctx, &pb.ListShardsRequest{After: after})
		return len(page.GetShards()), page.GetNext(), err
	})
	for i := 0; i < len(servers) && err == nil; i++ {
		err = r.measure(ctx, servers[i])
	}
	if err != nil {
		return r, err
	}
	status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	r.Term = status.GetTerm()
	return r, err
}

func (r *Reading) list(page func(after string) (items int, next string, err error)) (count int, took time.Duration, err error) {
	for after := ""; ; {
		began := time.Now()
		items, next, err := page(after)
		count += items
		took += time.Since(began)
		r.Page = max(r.Page, time.Since(began))
		if after = next; after == "" {
			return count, took, err
		}
	}
}

func (r *Reading) measure(ctx context.Context, s Server) error {
	inside, err := s.Gauge(ctx, true)
	if err != nil {
		return err
	}
	usage, err := s.Usage()
	r.Heap = max(r.Heap, inside.Heap)
	r.Resident = max(r.Resident, usage.Memory)
	log := process.DiskUsage(filepath.Join(s.DataDir, "data", "log"))
	r.Log = max(r.Log, log)
	r.State = max(r.State, process.DiskUsage(s.DataDir)-log)
	return err
}

// Excess says what has not come back to where it began, or nothing. The servers' caches and buffers have fixed bounds, which
// a new cluster has yet to reach, so memory is held to what it was after the first wave.
func (r Reading) Excess(start, first Reading) string {
	const (
		spareHeap  = 32e6  // Pebble has one memory table more at some moments than at others.
		garbage    = 256e6 // What a server lets gather between two collections, and what Go keeps in hand.
		spareState = 16e6  // Pebble's manifests.
		spareTime  = 10 * time.Millisecond
	)
	var over []string
	for what, exceeds := range map[string]bool{
		"the number of nodes":       r.Nodes != start.Nodes,
		"the number of shards":      r.Shards != start.Shards,
		"the metadata":              r.WithMetadata != start.WithMetadata,
		"the time to list metadata": r.ListMetadata > start.ListMetadata+spareTime,
		"the heap":                  r.Heap > first.Heap+spareHeap,
		"resident memory":           r.Resident > first.Heap+garbage,
		"the state on disk":         r.State > start.State+spareState,
		"the time to list nodes":    r.ListNodes > start.ListNodes+spareTime,
		"the time to list shards":   r.ListShards > start.ListShards+spareTime,
	} {
		if exceeds {
			over = append(over, what)
		}
	}
	slices.Sort(over)
	return strings.Join(over, ", ")
}
