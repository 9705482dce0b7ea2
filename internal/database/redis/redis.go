// Package redis is the driver for Redis and Valkey, from version 7. journal/databases/redis.md has the options that were not chosen.
//
// Three rules keep every write that WAIT has confirmed:
//
//   - The primary keeps a mark in the replicated data, which has its token and orders the replicas even after a restart. See mark.go.
//   - A standby logs in to its primary as a user that is named after the token and its node. Only a promotion lets it in, and under
//     a quorum only if it is a member. See logins.go.
//   - Commands that no application's write may come between are sent in one packet, which Redis runs without a break.
//     MULTI will not do: a replica refuses to queue a write, and a primary that becomes a replica in it does not pass its writes on.
package redis

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"slices"
	"strconv"
	"time"

	"github.com/gomodule/redigo/redis"

	"tenure/client"
	"tenure/internal/database"
	"tenure/internal/database/local"
)

// nowhere has a replica receive from nobody, and keep what it needs to go on later without a full copy. Nothing can listen on that port.
var nowhere = command{"REPLICAOF", "127.0.0.1", 0}

type driver struct {
	*server
	node, shard string
	log         *slog.Logger
	// markedAt is the primary's offset just after its last mark. It belongs with the connection.
	markedAt uint64
}

// Open makes no connection.
func Open(c database.Config) (database.Database, error) {
	s, err := newServer(c.URL)
	if err != nil {
		return nil, err
	}
	return &driver{server: s, node: c.Node, shard: c.Shard, log: c.Log}, nil
}

func (d *driver) Verify(ctx context.Context, quorum client.Quorum) error {
	if quorum.Copies > 0 && !slices.Contains(quorum.Members, d.node) {
		return fmt.Errorf("%w: %s must be among the quorum's members, or the primary will not let it follow", database.ErrUnsuitable, d.node)
	}
	return d.visit(ctx, func(v *visit) error { return v.verify(quorum) })
}

func (d *driver) Shard(ctx context.Context) (name string, err error) {
	err = d.visit(ctx, func(v *visit) error {
		name = v.mark.Shard
		return v.unread
	})
	return name, err
}

func (v *visit) verify(quorum client.Quorum) error {
	var change string
	switch load := v.config["repl-diskless-load"]; {
	case v.info["cluster_enabled"] == "1":
		change = "set `cluster-enabled no`, since Redis Cluster chooses its own primaries"
	case v.config["replica-read-only"] != "yes":
		change = "set `replica-read-only yes`, or every standby takes writes"
	case v.config["replica-serve-stale-data"] != "yes":
		change = "set `replica-serve-stale-data yes`, or a standby cannot be read once its primary has gone"
	case load != "disabled" && load != "on-empty-db" && load != "swapdb":
		change = "set `repl-diskless-load disabled`, or a copy that is cut off leaves the standby empty"
	case quorum.Copies > 0 && !v.durable():
		change = "set `appendonly yes`, `appendfsync always` and `no-appendfsync-on-rewrite no`, or a primary that has crashed " +
			"cannot tell whether it has the confirmed writes; or else give the shard no quorum"
	default:
		return nil
	}
	return fmt.Errorf("%w: %s", database.ErrUnsuitable, change)
}

// durable reports whether each write is on the disk before any standby is sent it.
func (v *visit) durable() bool {
	return v.config["appendonly"] == "yes" && v.config["appendfsync"] == "always" && v.config["no-appendfsync-on-rewrite"] == "no"
}

// leads reports whether this run of the server has been promoted, and not demoted since.
func (v *visit) leads() bool { return v.isMaster() && v.mark.Run == v.info["run_id"] && !v.mark.Last }

func (v *visit) isMaster() bool { return v.info["role"] == "master" }

func (d *driver) Position(ctx context.Context, vacant bool) (position client.Position, err error) {
	err = d.visitLoaded(ctx, func(v *visit) (err error) {
		switch {
		case v.leads(): // A standby that restarts can be sure of a mark, and of no place between two.
			next := d.nextMark(v, v.mark.Epoch)
			position = next.position()
			return d.tick(v, next)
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
		if err := cmp.Or(v.verify(p.Quorum), p.Admit(v.position(d.node))); err != nil {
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
		if p.Quorum.Copies > 0 {
			v.config["min-replicas-to-write"] = strconv.Itoa(p.Quorum.Copies - 1)
		}
		if err := v.doUnhindered(command{"REPLICAOF", "NO", "ONE"}, d.store(d.nextMark(v, p.Token))); err != nil {
			return err
		}
		// No write can be confirmed until a standby can log in, and so not before the token is stored.
		return d.admit(v, p.Token, p.Quorum)
	})
}

// isIdle reports whether the server still leads, and has taken no write since its last mark. That costs far less than a visit.
func (d *driver) isIdle(ctx context.Context) bool {
	v := &visit{}
	select {
	case v.conn = <-d.idle:
		defer func() { d.idle <- v.conn }()
	default:
		return false
	}
	var role string
	var offset uint64
	return v.conn != nil && d.stored.Tick > 0 && !d.stored.Last && v.until(ctx, func() error {
		reply, err := redis.Values(v.conn.Do("ROLE"))
		if err == nil {
			_, err = redis.Scan(reply, &role, &offset)
		}
		return err
	}) == nil && role == "master" && offset == d.markedAt
}

func (d *driver) Check(ctx context.Context) error {
	if d.isIdle(ctx) {
		return nil
	}
	return d.visitLoaded(ctx, func(v *visit) error {
		switch {
		case !v.isMaster():
			return errors.New("it has become a replica")
		case !v.leads():
			return errors.New("it has restarted as a master")
		case v.offset() == d.markedAt && !v.erased:
			return nil
		}
		return d.tick(v, d.nextMark(v, v.mark.Epoch))
	})
}

// tick stores a mark on the primary. It leaves the settings alone unless they are in the way.
func (d *driver) tick(v *visit, m mark) error {
	info, err := redis.String(v.do(d.store(m), command{"INFO", "replication"}))
	if isRefusal(err, "OOM") || isRefusal(err, "NOREPLICAS") {
		err = v.doUnhindered(d.store(m))
	} else if err == nil {
		d.markedAt, _ = strconv.ParseUint(parseInfo(info)["master_repl_offset"], 10, 64) // Zero only costs another mark.
	}
	return err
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
	return d.visit(ctx, func(v *visit) error {
		if err := v.verify(quorum); err != nil {
			return err
		}
		if !v.leads() {
			return errors.New("it does not lead")
		}
		if err := d.admit(v, v.mark.Epoch, quorum); err != nil {
			return err
		}
		_, err := v.do(command{"CONFIG", "SET", "min-replicas-to-write", max(quorum.Copies-1, 0)})
		return err
	})
}

func (d *driver) Demote(ctx context.Context) error {
	return d.process.Demote(ctx, func() error { return d.visit(ctx, d.demote) })
}

func (d *driver) demote(v *visit) error {
	if !v.isMaster() {
		return nil
	}
	// A client that stayed could send WAIT in a later reign, and be told that a write which was lost is confirmed.
	commands := []command{nowhere, {"CLIENT", "KILL", "TYPE", "normal"}, {"CLIENT", "KILL", "TYPE", "pubsub"}}
	switch {
	case v.leads(), v.unread == nil && v.mark.Tick == 0 && v.hasKeys(): // The second is a primary from before Tenure.
		last := d.nextMark(v, v.mark.Epoch)
		last.Last = true
		commands = append([]command{d.store(last)}, commands...)
	case v.mark.Epoch > 0:
		d.log.Warn("the database was a master without a promotion, and may have taken writes that will be lost; " +
			"keep `replicaof 127.0.0.1 0` in its configuration file")
	}
	return v.doUnhindered(commands...)
}

// followTime is how long a standby may fail to connect before that is reported.
const followTime = 3 * time.Second

// Follow connects again as soon as a try has failed, which it does until the holder has been promoted. Redis itself would wait a second.
func (d *driver) Follow(ctx context.Context, holder database.Holder) error {
	for began, first := time.Now(), true; ; first = false {
		var link string
		err := d.visitLoaded(ctx, func(v *visit) (err error) {
			link, err = d.follow(ctx, v, holder, first)
			return err
		})
		switch {
		case err != nil || link == "connected":
			return err
		case time.Since(began) > followTime && (link == "connect" || link == "connecting"):
			return fmt.Errorf("it cannot connect to %s; its log says why: all replicas must have the same password, "+
				"and under a quorum this node must be among the holder's members", holder.Address)
		}
		if err := local.Pause(ctx, began); err != nil {
			return err
		}
	}
}

// follow returns the state of the link to the holder, in ROLE's words, as it was before any new try.
func (d *driver) follow(ctx context.Context, v *visit, holder database.Holder, impatient bool) (link string, err error) {
	switch {
	case v.mark.Epoch > holder.Token:
		return "", fmt.Errorf("its epoch is %d, which is above the holder's token", v.mark.Epoch)
	case v.mark.Epoch == 0 && v.hasKeys() && (v.mark.Tick == 0 || v.mark.Node == d.node):
		return "", fmt.Errorf("%w: it has keys from before Tenure, which following would replace with the holder's; "+
			"stop it and delete its files if they are not needed", database.ErrNeedsRebuild)
	}
	host, port := holder.HostPort(v.info["tcp_port"])
	user := login(holder.Token, d.node)
	if link = "connect"; v.info["master_host"] == host && v.info["master_port"] == port && v.config["masteruser"] == user {
		role, err := redis.Values(v.do(command{"ROLE"}))
		if err == nil {
			_, err = redis.Scan(role, nil, nil, nil, &link)
		}
		if err != nil {
			return "", err
		}
	}
	if link == "connect" || link == "connecting" && impatient {
		if !impatient || holder.Quorum.Copies < 2 { // A member's first try needs no help.
			d.enrol(ctx, net.JoinHostPort(host, port), holder.Token)
		}
		if err = v.forgetStandbys(0); err == nil {
			_, err = v.do(nowhere, command{"CONFIG", "SET", "masteruser", user, "masterauth", d.standbyPassword()}, command{"REPLICAOF", host, port})
		}
	}
	return link, err
}
