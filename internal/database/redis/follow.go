package redis

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"time"

	"github.com/gomodule/redigo/redis"

	"tenure/internal/database"
	"tenure/internal/database/local"
)

// followTime is how long a standby may fail to connect, or a ping of its primary's may be late, before that is reported.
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
	host, port := holder.HostPort(v.info["tcp_port"])
	user := login(holder.Token, d.node)
	pointed := v.info["master_host"] == host && v.info["master_port"] == port && v.config["masteruser"] == user
	if err := d.mayAct(v, v.following(holder, pointed)); err != nil {
		return "", err
	}
	if v.wasWritable { // In a stream of its own it needs a full copy.
		err := v.doUnhindered(command{"REPLICAOF", "NO", "ONE"}, v.mark.fork(), nowhere)
		d.writable = err != nil
		return "connect", err
	}
	if link = "connect"; pointed {
		role, err := redis.Values(v.do(command{"ROLE"}))
		if err == nil {
			_, err = redis.Scan(role, nil, nil, nil, &link)
		}
		if err != nil {
			return "", err
		}
	}
	if link == "connected" && v.hasHeardNothing() {
		_, err = v.do(nowhere)
		return "connect", err
	}
	// By default a standby confirms a command that it has failed to run, as one does that has fewer databases or an older version.
	if v.config["propagation-error-behavior"] == "ignore" {
		if _, err := v.do(command{"CONFIG", "SET", "propagation-error-behavior", "panic-on-replicas"}); err != nil {
			return "", err
		}
	}
	if link != "connect" && (link != "connecting" || !impatient) {
		return link, nil
	}
	password, err := d.enrol(ctx, v, net.JoinHostPort(host, port), holder.Token)
	logIn := command{"CONFIG", "SET", "masteruser", user, "masterauth", cmp.Or(password, d.standbyPassword())}
	switch {
	case err != nil && !lacksCertificate(err):
		return "", fmt.Errorf("it cannot log in at %s: %w", holder.Address, err)
	case err != nil && v.config["masteruser"] == user: // It may have an earlier claim.
		logIn = command{"PING"}
	}
	if err = cmp.Or(v.forgetStandbys(0), v.letOthersReplicate()); err == nil {
		_, err = v.do(nowhere, logIn, command{"REPLICAOF", host, port})
	}
	return link, err
}

// following says what it comes to if the replica follows the holder. Redis may take a full copy at any time. So data with no token follows
// only if it is already a copy of that holder's: it has been let follow under this token, or it has the holder's mark from before Tenure.
func (v *visit) following(holder database.Holder, pointed bool) database.Act {
	act := database.Act{Purpose: database.ToCopy, Token: holder.Token, Quorum: holder.Quorum}
	if v.mark.Epoch == 0 && (pointed || v.mark.Tick > 0 && v.mark.Node == holder.Node) {
		act.Purpose = database.ToFollow
	}
	return act
}

// hasHeardNothing reports whether the primary has missed a ping. Redis itself calls such a link up for a minute.
func (v *visit) hasHeardNothing() bool {
	silence := number(v.info["master_last_io_seconds_ago"]) - number(v.config["repl-ping-replica-period"])
	return time.Duration(silence)*time.Second > followTime
}

// PrepareRebuild lets a hook replace only what following would replace.
func (d *driver) PrepareRebuild(ctx context.Context, holder database.Holder) ([]string, error) {
	return nil, d.visitLoaded(ctx, func(v *visit) error { return d.mayAct(v, v.following(holder, false)) })
}
