//go:build linux

package e2e

import "testing"

func TestAQuorumCountsStoppedReplicasAndNamesStoppedShards(t *testing.T) {
	p := newPair(t)
	p.node("a", "--position", "echo ${TENURE_TOKEN:-0} 5").prints("msg=leading")
	stopped := object{"node": "b", "incarnation": p.call("node/register", object{"node": "b"})["incarnation"]}
	p.call("node/stand", merged(stopped, object{"candidacies": []object{{"shard": "orders"}, {"shard": "orders-2"}}}))
	p.call("node/stand", merged(stopped, object{"withdraw_all": true}))
	p.tenure("lease", "quorum", "orders", "--copies=2").succeeds("2 of a, b")
	p.tenure("lease", "quorum", "--prefix=orders", "--copies=2").fails("left 1 shard alone")
}
