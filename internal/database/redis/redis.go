// Package redis is the driver for Redis and Valkey, from version 7. journal/databases/redis.md has the options that were not chosen.
//
// Four rules keep every write that WAIT has confirmed:
//
//   - The primary keeps a mark in the replicated data, which has its token and orders the replicas even after a restart. See mark.go.
//   - A standby logs in to its primary as a user that is named after the token and its node. Only a promotion lets it in, and under
//     a quorum only if it is a member. See logins.go.
//   - Commands that no application's write may come between are sent in one packet, which Redis runs without a break.
//     MULTI will not do: a replica refuses to queue a write, and a primary that becomes a replica in it does not pass its writes on.
//   - Each check of a primary puts back whatever the driver has set there, and somebody has undone. See check.go.
package redis

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"strconv"

	"github.com/gomodule/redigo/redis"

	"tenure/client"
	"tenure/internal/database"
)

// nowhere has a replica receive from nobody, and keep what it needs to go on later without a full copy. Nothing can listen on that port.
var nowhere = command{"REPLICAOF", "127.0.0.1", 0}

type driver struct {
	*server
	node, shard string
	log         *slog.Logger
	guard       database.Guard

	// The rest belongs with the connection.

	// markedAt is the primary's offset just after its last mark.
	markedAt uint64
	// quorum is the one that the primary is to keep, and users is what ACL LIST gave when it was last seen to keep that.
	quorum client.Quorum
	users  []string
	file   configFile
}

// Open makes no connection.
func Open(c database.Config) (database.Database, error) {
	s, err := newServer(c.URL)
	if err != nil {
		return nil, err
	}
	return &driver{server: s, node: c.Node, shard: c.Shard, log: c.Log, guard: c.Guard}, nil
}

func (d *driver) Position(ctx context.Context, vacant bool) (position client.Position, err error) {
	err = d.visitLoaded(ctx, func(v *visit) (err error) {
		if err := d.mayAct(v, database.Act{Purpose: database.ToRead}); err != nil {
			return err
		}
		switch {
		case v.leads(): // A standby that restarts can be sure of a mark, and of no place between two.
			position, err = d.markWrites(v)
			return err
		case vacant && !v.isMaster():
			if _, err = v.do(nowhere); err == nil {
				err = v.look()
			}
		}
		position = v.position(d.node)
		return cmp.Or(err, v.unread)
	})
	return position, err
}

func (d *driver) Promote(ctx context.Context, p database.Promotion) error {
	return d.visitLoaded(ctx, func(v *visit) error {
		act := database.Act{Purpose: database.ToLead, Token: p.Token, Quorum: p.Quorum}
		if err := cmp.Or(d.mayAct(v, act), p.Admit(v.position(d.node))); err != nil {
			return err
		}
		if err := v.forgetStandbys(p.Token); err != nil {
			return err
		}
		if p.Quorum.Copies > 1 { // Nobody is let in yet, but a replica that was attached by hand is shut out.
			if err := d.admit(v, p.Token, client.Quorum{Copies: p.Quorum.Copies}); err != nil {
				return err
			}
		}
		v.config["min-replicas-to-write"] = standbysOf(p.Quorum)
		if err := v.doUnhindered(command{"REPLICAOF", "NO", "ONE"}, d.store(d.nextMark(v, p.Token))); err != nil {
			return err
		}
		// No write can be confirmed until a standby can log in, and so not before the token is stored.
		return d.keep(v, p.Token, p.Quorum)
	})
}

// standbysOf returns how many must have each write.
func standbysOf(quorum client.Quorum) string { return strconv.Itoa(max(quorum.Copies-1, 0)) }

// markWrites returns the position of a mark that follows every write of the primary's. An idle primary keeps its last mark, which its
// standbys have already.
func (d *driver) markWrites(v *visit) (client.Position, error) {
	if v.offset() == d.markedAt && !v.erased && v.mark.Durable == v.durable() {
		return v.mark.position(), nil
	}
	next := d.nextMark(v, v.mark.Epoch)
	info, err := redis.String(v.do(d.store(next), command{"INFO", "replication"}))
	if isRefusal(err, "OOM") || isRefusal(err, "NOREPLICAS") { // The settings are left alone unless they are in the way.
		err = v.doUnhindered(d.store(next))
	} else if err == nil {
		d.markedAt, _ = strconv.ParseUint(parseInfo(info)["master_repl_offset"], 10, 64) // Zero only costs another mark.
	}
	return next.position(), err
}

// doUnhindered lets a mark be stored in a server that is full or has no standby. Applications are held to the limits throughout.
func (v *visit) doUnhindered(commands ...command) error {
	limits := func(memory, replicas string) command {
		return command{"CONFIG", "SET", "maxmemory", memory, "min-replicas-to-write", replicas}
	}
	commands = append([]command{limits("0", "0")}, commands...)
	_, err := v.do(append(commands, limits(v.config["maxmemory"], v.config["min-replicas-to-write"]))...)
	return err
}

// SetQuorum has the primary refuse writes that too few standbys could confirm. It is still for the application to send WAIT.
func (d *driver) SetQuorum(ctx context.Context, quorum client.Quorum) error {
	return d.visitLoaded(ctx, func(v *visit) error {
		if err := d.mayAct(v, database.Act{Purpose: database.ToLead, Token: v.mark.Epoch, Quorum: quorum}); err != nil {
			return err
		}
		if !v.leads() {
			return errors.New("it does not lead")
		}
		return d.keep(v, v.mark.Epoch, quorum)
	})
}

func (d *driver) Demote(ctx context.Context) error {
	return d.process.Demote(ctx, func() error { return d.visit(ctx, d.demote) })
}

func (d *driver) demote(v *visit) error {
	failingOver := cmp.Or(v.info["master_failover_state"], "no-failover") != "no-failover"
	if !v.isMaster() && !failingOver {
		return nil
	}
	if err := d.mayAct(v, database.Act{Purpose: database.ToDemote}); err != nil {
		return err
	}
	if failingOver { // After FAILOVER it refuses REPLICAOF, and may become a master again by itself.
		_, err := v.do(command{"FAILOVER", "ABORT"})
		if err = cmp.Or(err, v.look(), v.unread); err != nil {
			return err
		}
	}
	// A client that stayed could send WAIT in a later reign, and be told that a write which was lost is confirmed.
	commands := []command{nowhere, {"CLIENT", "KILL", "TYPE", "normal"}, {"CLIENT", "KILL", "TYPE", "pubsub"}}
	switch {
	case v.leads(), v.mark.Tick == 0 && v.hasKeys(): // The second is a primary from before Tenure.
		last := d.nextMark(v, v.mark.Epoch)
		last.Last = true
		commands = append([]command{d.store(last)}, commands...)
	case v.hasForked(d.node): // A standby no longer shows that, so the mark must.
		d.log.Warn("the database was a master without a promotion; what it took meanwhile will be lost when it follows")
		commands = append([]command{v.mark.fork()}, commands...)
	case v.mark.Epoch > 0:
		d.log.Warn("the database was a master without a promotion, and may have taken writes that will be lost; " +
			"keep `replicaof 127.0.0.1 0` in its configuration file")
	}
	defer d.keepStartingAsReplica(v)
	return v.doUnhindered(commands...)
}
