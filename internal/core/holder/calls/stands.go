package calls

import pb "tenure/api/tenure/v1"

// Kept takes the number of candidacies that the cluster has kept for the node.
func (t *Table) Kept(count int) { t.kept = count }

// abbreviate is called as the first Stand is about to leave. A restarted node usually stands for the same shards as before, and the cluster
// may have kept those. So the Stand is sent as a digest of its shards, if the cluster has kept that many. The digest also covers the Stands
// that wait behind it, such as the other parts of a long list, and those are then sent empty.
func (t *Table) abbreviate() {
	var digest pb.CandidacyDigest
	for i, op := range t.stands.all() {
		r := op.Call.GetStand()
		if more := len(r.Candidacies); len(r.Withdrawn) > 0 || more == 0 || more > t.kept || int(digest.Count)+more > pb.MaxDigested {
			return
		}
		t.kept -= len(r.Candidacies)
		digest.Add(r.Candidacies)
		brief := &pb.StandRequest{Node: r.Node, Incarnation: r.Incarnation, RequestId: r.RequestId}
		if i == 0 {
			brief.AsBefore = &digest
		}
		op.brief = pb.CallOf(brief)
	}
}

// nameShards makes an Op name its shards in full, once its brief form has been refused.
func (t *Table) nameShards(op *Op) {
	if op.purpose == ToStand {
		t.spellOut()
	}
	op.brief = nil
}

// spellOut follows a digest that has been refused. This process is not repeating the last one's calls, so no other is tried.
func (t *Table) spellOut() {
	t.kept = 0
	for _, op := range t.stands.all() {
		op.brief = nil
	}
}
