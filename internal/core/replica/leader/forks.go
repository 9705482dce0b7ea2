package leader

import (
	"log/slog"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/lineage"
	"tenure/internal/core/replica/requests"
)

// estranged is the rule that a caller gets nothing from a cluster that lacks history which it was told of. Until we are confirmed and
// have caught up, it may only be that we are deposed or behind. So such a call waits for that, and only then is it evidence.
func (d *dispatcher) estranged(c *requests.Call) bool {
	return d.State.Lacks(c.Call) && !d.startsAfresh(c.Call) || d.leaderState.Barred(c.Call)
}

// startsAfresh reports whether the call is the registration of a node whose history an operator has given up.
func (d *dispatcher) startsAfresh(c *pb.Call) bool {
	seen, ours := d.claim(c)
	return c.GetRegister() != nil && ours && d.leaderState.LossAccepted(seen)
}

// claim returns the revision that the caller was told of, unless its stamp is none of this cluster's.
func (d *dispatcher) claim(c *pb.Call) (seen uint64, ours bool) {
	switch stamp := lineage.Stamp(c.Stamp); {
	case len(stamp) == 0:
		return 0, true
	case stamp.IsOf(d.State.Members.Config().ClusterId):
		return stamp.Revision(), true
	}
	return 0, false
}

// refuseEstranged gives the caller no stamp, which would take the place of its evidence. Its word quarantines no disk.
func (d *dispatcher) refuseEstranged(c *requests.Call) {
	var refusal *pb.Refusal
	switch seen, ours := d.claim(c.Call); {
	case !ours:
		refusal = pb.Refuse(pb.Reason_WRONG_CLUSTER, "the stamp is damaged, or was not made by cluster %s", d.State.Members.Config().ClusterId)
	case d.leaderState.LossAccepted(seen) && !d.leaderState.Barred(c.Call):
		refusal = pb.Refuse(pb.Reason_STALE_INCARNATION, "an operator has accepted the loss of history that you were told of; register again")
		refusal.HistoryLost = true
	default:
		d.soundAlarm(c.Call, seen)
		refusal = pb.Refuse(pb.Reason_NO_QUORUM, "the cluster is behind what this caller was told, or has parted from it, and may have lost data; see `tenure cluster status`")
		refusal.After(time.Second + d.Requests.Policy.RetryHint())
		refusal.HistoryLost = true
	}
	d.Requests.AnswerAsItIs(c, refusal.Answer())
}

// soundAlarm is only for a call that names its node, which its certificate vouches for. Any reader could otherwise have the
// operator recover a sound cluster, and not be found. A node that reads sends heartbeats too, so no evidence is lost.
func (d *dispatcher) soundAlarm(c *pb.Call, seen uint64) {
	node, _ := c.Actor()
	if node == "" {
		return
	}
	d.ahead++
	if d.leaderState.Bar(c, seen) {
		d.leaderState.RevokeLapsed(d.now(), c.Within())
		d.Env.Note(slog.LevelError, "a node was told of history that the cluster has not reached or has parted from, and is barred",
			"node", node, "seen", seen, "revision", d.leaderState.Revision())
	}
}

func (d *dispatcher) acceptLoss(c *requests.Call) {
	if d.leaderState.LostHistory() == nil && len(d.Peers.PartedAddresses()) == 0 {
		d.Requests.Answer(c, d.leaderState.LossAnswer())
		return
	}
	cmd, refusal := d.leaderState.AcceptanceOfLoss(c.GetAcceptLoss(), d.Wall())
	if refusal != nil {
		d.Requests.Refuse(c, refusal)
		return
	}
	d.leaderState.RevokeLapsed(d.now(), nil)
	d.proposals.add(d.leaderState, c, cmd)
}
