package calls

import pb "tenure/api/tenure/v1"

// Kept takes the number of candidacies that the cluster has kept for the node.
func (t *Table) Kept(count int) { t.kept = count }

// abbreviate takes the first Stand, as it is about to leave. It is sent as a digest, if the cluster may have kept so many. That is
// also of the Stands that wait behind it, such as the other parts of a long list, and those then go empty.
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

// nameShards takes an Op whose brief form has been refused.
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
