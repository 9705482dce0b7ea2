package calls

import pb "tenure/api/tenure/v1"

// Abbreviate has a Stand that only adds candidacies sent as their digest, if the cluster may have kept so many. It must not have been started.
func (t *Table) Abbreviate(op *Op) {
	r := op.Call.GetStand()
	if len(r.Withdrawn) > 0 || len(r.Candidacies) == 0 || len(r.Candidacies) > t.kept {
		return
	}
	t.kept -= len(r.Candidacies)
	op.brief = pb.CallOf(&pb.StandRequest{Node: r.Node, Incarnation: r.Incarnation, RequestId: r.RequestId, AsBefore: pb.DigestOf(r.Candidacies)})
}

// Kept takes the number of candidacies that the cluster has kept for the node.
func (t *Table) Kept(count int) { t.kept = count }

// spellOut takes a Stand whose digest has not matched. This process is not repeating the last one's calls, so no later digest is tried.
func (t *Table) spellOut(op *Op) {
	t.kept = 0
	for _, waiting := range t.stands.all() {
		waiting.brief = nil
	}
	t.resend(op)
}
