//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"

	"github.com/gomodule/redigo/redis"

	"tenure/verify/rig"
)

// redisEngine runs whichever redis-server is first on the PATH, which may be Valkey's.
type redisEngine struct{}

const (
	redisPassword = "secret"
	// redisSettings are those of docs/use/redis.md. Sentinel's databases have them too.
	redisSettings = "requirepass " + redisPassword + "\nappendonly yes\nappendfsync always\nrepl-diskless-sync-delay 0\n"
)

func (redisEngine) owner() string { return "redis" }
func (redisEngine) command(r *replica) []string {
	return []string{"redis-server", r.dir + "/redis.conf"}
}
func (redisEngine) stopSignal() syscall.Signal  { return syscall.SIGTERM }
func (redisEngine) holdFlags(*machine) []string { return nil }
func (redisEngine) rival(s *site) manager       { return sentinel{s} }

func (redisEngine) url(r *replica) string {
	return fmt.Sprintf("redis://:%s@127.0.0.1:%d", redisPassword, r.port)
}

func (redisEngine) pids(r *replica) ([]int, error) {
	if !r.process().Running() {
		return nil, nil
	}
	return []int{r.process().Pid()}, nil
}

func (e redisEngine) create(ctx context.Context, s *shard) (err error) {
	for _, r := range s.replicas {
		err = errors.Join(err, e.rebuild(ctx, r))
	}
	return err
}

func (e redisEngine) rebuild(_ context.Context, r *replica) error {
	config := fmt.Sprintf("port %d\ndir %s\n%s", r.port, r.dir, redisSettings)
	if _, rival := r.site.manager.(sentinel); !rival {
		config += "replicaof 127.0.0.1 0\n"
	} else if config += "masterauth " + redisPassword + "\nmin-replicas-to-write 1\n"; r != r.first() {
		config += fmt.Sprintln("replicaof", r.first().machine.host, r.port)
	}
	return inOrder(
		func() error { return os.Mkdir(r.dir, 0o755) },
		func() error { return os.WriteFile(filepath.Join(r.dir, "redis.conf"), []byte(config), 0o644) },
		func() error { return rig.Run(exec.Command("chown", "-R", e.owner(), r.dir)) },
	)
}

// first is the primary at the start, for a manager that needs to be told.
func (s *shard) first() *replica { return s.replicas[s.port%len(s.replicas)] }

type redisSession struct{ redis.Conn }

func (redisEngine) dial(ctx context.Context, address string) (session, error) {
	conn, err := redis.DialContext(ctx, "tcp", address, redis.DialPassword(redisPassword))
	return redisSession{conn}, err
}

func (e redisEngine) role(ctx context.Context, r *replica) (role, error) {
	conn, err := e.dial(ctx, r.address())
	if err != nil {
		return role{}, err
	}
	defer conn.close()
	info, err := redis.String(redis.DoContext(conn.(redisSession).Conn, ctx, "INFO", "replication"))
	if found := regexp.MustCompile(`(?s)master_host:(\S+).*master_link_status:up`).FindStringSubmatch(info); found != nil {
		return role{follows: found[1]}, nil
	}
	return role{primary: strings.Contains(info, "role:master")}, err
}

func (s redisSession) close() { s.Close() }

func (s redisSession) write(ctx context.Context, n int64) error {
	if _, err := redis.DoContext(s.Conn, ctx, "SADD", "written", n); err != nil {
		return err
	}
	copies, err := redis.Int(redis.DoContext(s.Conn, ctx, "WAIT", 1, writeTime.Milliseconds()))
	if err == nil && copies == 0 {
		return errors.New("no replica has confirmed the write")
	}
	return err
}

func (s redisSession) written(ctx context.Context) ([]int64, error) {
	return redis.Int64s(redis.DoContext(s.Conn, ctx, "SMEMBERS", "written"))
}

var redisEpoch = regexp.MustCompile(`epoch (\d+)`)

func (s redisSession) epoch(ctx context.Context) (uint64, error) {
	libraries, err := redis.DoContext(s.Conn, ctx, "FUNCTION", "LIST", "LIBRARYNAME", "tenure", "WITHCODE")
	found := redisEpoch.FindStringSubmatch(fmt.Sprintf("%s", libraries))
	if found == nil {
		return 0, err
	}
	return strconv.ParseUint(found[1], 10, 64)
}
