//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"github.com/gomodule/redigo/redis"
)

// sentinel is Redis's own manager, with one on each coordinator's machine. Its down-after and its failover-timeout are Tenure's ttl.
type sentinel struct{ *site }

func (sentinel) name() string                         { return "Sentinel" }
func (sentinel) lead(context.Context, *machine) error { return nil }

func (s sentinel) found(context.Context) error {
	config := "protected-mode no\n"
	for _, sh := range s.shards {
		config += fmt.Sprintf("sentinel monitor %[1]s %[2]s %[3]d 2\nsentinel auth-pass %[1]s %[4]s\nsentinel parallel-syncs %[1]s 2\n"+
			"sentinel down-after-milliseconds %[1]s %[5]d\nsentinel failover-timeout %[1]s %[5]d\n",
			sh.name, sh.first().machine.host, sh.port, redisPassword, s.TTL.Milliseconds())
	}
	for _, m := range s.coordinators {
		if err := os.WriteFile(filepath.Join(m.dir, "sentinel.conf"), []byte(config), 0o644); err != nil {
			return err
		}
	}
	return nil
}

func (sentinel) programs(m *machine) []program {
	if len(m.replicas) > 0 {
		return nil
	}
	return []program{{"server", "root", []string{"redis-server", filepath.Join(m.dir, "sentinel.conf"), "--sentinel"}}}
}

// proxy takes a replica for the primary if two Sentinels say so. To ask the databases instead would find a former primary too.
func (s sentinel) proxy() (string, error) {
	config, checks, err := shippedProxy()
	for _, sh := range s.shards {
		listen := fmt.Sprintf("listen %s\n\tbind %s\n", sh.name, sh.proxyAddress())
		for _, r := range sh.replicas {
			votes := sh.name + "-" + r.machine.name
			config += fmt.Sprintf("backend %s\n\toption tcp-check\n\ttcp-check send SENTINEL\\ get-master-addr-by-name\\ %s\\r\\n\n"+
				"\ttcp-check expect string %s\n", votes, sh.name, r.machine.host)
			for _, m := range s.coordinators {
				config += fmt.Sprintf("\tserver %s %s:26379 check %s\n", m.name, m.host, checks)
			}
			listen += fmt.Sprintf("\tuse-server %[1]s if { nbsrv(%[2]s) ge 2 }\n\tserver %[1]s %[3]s weight 0\n", r.machine.name, votes, r.address())
		}
		config += listen
	}
	return config, err
}

func askSentinel(ctx context.Context, m *machine, args ...any) (any, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	conn, err := redis.DialContext(ctx, "tcp", m.host+":26379")
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	return redis.DoContext(conn, ctx, "SENTINEL", args...)
}

// settled asks that each Sentinel knows the primary, both of the others and two sound standbys.
func (s sentinel) settled(ctx context.Context) bool {
	for _, sh := range s.shards {
		primary, err := sh.primary(ctx)
		if err != nil {
			return false
		}
		for _, m := range s.coordinators {
			known, _ := redis.StringMap(askSentinel(ctx, m, "MASTER", sh.name)) // It is empty after an error.
			standbys, _ := redis.Values(askSentinel(ctx, m, "REPLICAS", sh.name))
			sound := 0
			for _, standby := range standbys {
				if fields, _ := redis.StringMap(standby, nil); fields["flags"] == "slave" && fields["master-link-status"] == "ok" {
					sound++
				}
			}
			if known["ip"] != primary.machine.host || known["flags"] != "master" || known["num-other-sentinels"] != "2" || sound < 2 {
				return false
			}
		}
	}
	return true
}

// move lets Sentinel choose the standby.
func (s sentinel) move(ctx context.Context, to *replica) error {
	if _, err := askSentinel(ctx, s.coordinators[0], "FAILOVER", to.name); err != nil {
		return err
	}
	time.Sleep(time.Second) // It has then begun.
	return s.mend(ctx)
}

func (s sentinel) drain(ctx context.Context, m *machine) (undo func() error, err error) {
	for _, r := range m.replicas {
		if role, _ := r.role(ctx); role.primary && err == nil {
			err = s.move(ctx, r)
		}
	}
	return func() error { return nil }, err
}
