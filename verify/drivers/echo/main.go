// Tenure-lab-echo is the floor under Tenure's figures. It is the lab with Tenure's own nodes, sending
// the same messages, but to a gRPC server that has no coordinator in it and answers each call at once.
// Whatever its requests wait for is the machine, the network, gRPC or the lab.
//
//	tenure-lab run WORKLOAD --system echo
//	tenure-lab-echo serve --listen HOST:7400     and elsewhere:  tenure-lab fleet WORKLOAD --system echo ...
//
// The nodes all use the first server, as Tenure's use the leader. Give it a workload with no faults.
// Its answers are not judged, and its runs are void.
package main

import (
	"context"
	"os"
	"slices"

	"tenure/verify/lab"
	"tenure/verify/lab/driver"
	"tenure/verify/lab/system"
)

func main() {
	os.Exit(lab.Main(os.Args[1:], system.Driver{Name: "echo", Open: open, Serve: serve, Hollow: true}))
}

func open(settings system.Settings) (system.System, error) {
	settings.Voters, settings.Discovery = settings.Voters[:1], ""
	tenure, err := driver.Tenure.Open(settings)
	return hollowSystem{tenure}, err
}

// A hollowSystem is Tenure with no cluster to found and no state to load.
type hollowSystem struct{ system.System }

func (hollowSystem) Found(context.Context, []system.Server) error { return nil }

func (s hollowSystem) Connect(host system.Host) (system.Node, error) {
	node, err := s.System.Connect(host)
	return hollowNode{node, host}, err
}

type hollowNode struct {
	system.Node
	host system.Host
}

// Stand leaves each shard to its first replica, since the server would grant it to all of them.
func (n hollowNode) Stand(ctx context.Context, shards []int32) error {
	anothers := func(shard int32) bool { return n.host.Plan().NodesOf(shard)[0] != n.host.Number() }
	return n.Node.Stand(ctx, slices.DeleteFunc(slices.Clone(shards), anothers))
}

func (hollowNode) Preload(context.Context, system.Lease, int32, int32) error { return nil }
