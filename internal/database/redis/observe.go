package redis

import (
	"context"
	"errors"

	"tenure/client"
	"tenure/internal/database"
)

func (d *driver) Observe(ctx context.Context, quorum client.Quorum) (seen database.Observation, err error) {
	err = d.visit(ctx, func(v *visit) error {
		seen = v.observe(d.node, quorum)
		return v.unread
	})
	return seen, err
}

// mayAct asks the guard about what the visit has just seen.
func (d *driver) mayAct(v *visit, act database.Act) error {
	return d.guard.Admit(act, v.observe(d.node, act.Quorum))
}

func (v *visit) observe(node string, quorum client.Quorum) database.Observation {
	seen := database.Observation{Primary: v.isMaster(), Flaw: v.flaw(quorum)}
	switch {
	case v.unread != nil:
		return seen
	case v.mark.Epoch > 0:
		seen.Data = database.Led
	case v.hasKeys():
		seen.Data = database.Unled
	default:
		seen.Data = database.Empty
	}
	seen.Shard, seen.Reach = v.mark.Shard, v.mark.position()
	if v.hasForked(node) {
		seen.Fork = errors.New("it has been a master without a promotion, or a standby that took writes")
	}
	return seen
}

func (v *visit) flaw(quorum client.Quorum) error {
	switch load := v.config["repl-diskless-load"]; {
	case v.info["cluster_enabled"] == "1":
		return errors.New("set `cluster-enabled no`, since Redis Cluster chooses its own primaries")
	case v.config["replica-read-only"] != "yes":
		return errors.New("set `replica-read-only yes`, or every standby takes writes")
	case v.config["replica-serve-stale-data"] != "yes":
		return errors.New("set `replica-serve-stale-data yes`, or a standby cannot be read once its primary has gone")
	case load != "disabled" && load != "on-empty-db" && load != "swapdb":
		return errors.New("set `repl-diskless-load disabled`, or a copy that is cut off leaves the standby empty")
	case quorum.Copies > 0 && !v.durable():
		return errors.New("set `appendonly yes`, `appendfsync always` and `no-appendfsync-on-rewrite no`, or a primary that has crashed " +
			"cannot tell whether it has the confirmed writes; or else give the shard no quorum")
	}
	return nil
}

// durable reports whether each write is on the disk before any standby is sent it.
func (v *visit) durable() bool {
	return v.config["appendonly"] == "yes" && v.config["appendfsync"] == "always" && v.config["no-appendfsync-on-rewrite"] == "no"
}

// leads reports whether this run of the server has been promoted, and not demoted since.
func (v *visit) leads() bool { return v.isMaster() && v.mark.Run == v.info["run_id"] && !v.mark.Last }

func (v *visit) isMaster() bool { return v.info["role"] == "master" }
