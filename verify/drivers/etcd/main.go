// Tenure-lab-etcd is the lab with etcd in Tenure's place: the same workloads, faults and judge. It is
// what `tenure-lab --system etcd` runs, and is a module of its own so that the product does not depend
// on etcd. Its servers are etcd's own server package, each in a process of its own (server.go).
//
// It means to show etcd at its best. Its election timeout is the default, or a quarter of the ttl if that is
// less; ETCD_ELECTION_TIMEOUT, in milliseconds, overrides both. --style picks how shards are kept:
//
//	node    one etcd lease for each node, kept alive by its heartbeats, with its shards attached
//	shard   one etcd lease for each shard, kept alive by that shard's renewals
//
// Either way a shard is a key that its holder created, and a fenced write is a transaction on that key
// (requests.go). Nodes talk straight to the leader (lookout.go, link.go), and watch for vacancies
// (seek.go). A reshape goes one member at a time (reshape.go).
//
// With node-on-tenure or shard-on-tenure, the same nodes use Tenure's servers through etcd's API (tenure.go).
//
// What does not apply: etcd has no joint phase to aim a fault at, no batched renewals, and no way to
// take back a member whose disk was emptied or restored without an operator.
package main

import (
	"os"

	"tenure/verify/lab"
	"tenure/verify/lab/system"
)

func main() {
	os.Exit(lab.Main(os.Args[1:], system.Driver{Name: "etcd", Open: open, Serve: serveEither}))
}
