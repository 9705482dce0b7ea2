package redis

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/gomodule/redigo/redis"

	"tenure/internal/database"
	"tenure/internal/database/local"
)

// A server is a Redis on this machine, and our one connection to it. That is kept, so that it is there when all others are taken.
type server struct {
	network, address, user, password string
	// idle has the connection, which may be nil, while no visit has it.
	idle    chan redis.Conn
	process local.Process
	// stored is the last mark that we have sent, unless the server has been seen not to lead since. It belongs with the connection.
	stored mark
	// writable says that the server has been seen as a standby that takes writes, which its offset does not count, and that its mark does
	// not say so. It belongs with the connection.
	writable bool
	// snapshot is the file that the server writes when it saves in the foreground. It is nil if the server has an append-only file.
	snapshot atomic.Pointer[string]
}

func newServer(u *url.URL) (*server, error) {
	s := &server{network: "tcp", address: net.JoinHostPort(u.Hostname(), cmp.Or(u.Port(), "6379")), idle: make(chan redis.Conn, 1)}
	switch {
	case u.RawQuery != "":
		return nil, errors.New("a redis:// URL takes no setting but password-file")
	case u.Host == "" && u.Path != "":
		s.network, s.address = "unix", u.Path
	case u.Host == "" || strings.Trim(u.Path, "/0123456789") != "": // The number of a database makes no difference.
		return nil, errors.New("the URL must be redis://HOST:PORT, or redis:///PATH for a socket")
	}
	s.user = u.User.Username()
	s.password, _ = u.User.Password()
	s.idle <- nil
	return s, nil
}

func (s *server) Close() {
	conn := <-s.idle
	if s.idle <- nil; conn != nil {
		conn.Close()
	}
}

func (s *server) dial(ctx context.Context) (redis.Conn, error) {
	return redis.DialContext(ctx, s.network, s.address, redis.DialUsername(s.user), redis.DialPassword(s.password), redis.DialContextFunc(local.Dial))
}

// A visit is the sole use of one connection, and so of one run of the server. It begins with a look at that.
type visit struct {
	conn         redis.Conn
	info, config map[string]string
	mark         mark
	// unread says why the mark is not known, as while the server loads its data.
	unread error
	// erased says that the server leads, and no longer has its mark, as after FUNCTION FLUSH.
	erased bool
	// wasWritable says that the server is a standby that takes no writes of its own, but may have some.
	wasWritable bool
}

func (s *server) visit(ctx context.Context, do func(*visit) error) (err error) {
	v := &visit{}
	select {
	case v.conn = <-s.idle:
		defer func() { s.idle <- v.conn }()
	case <-ctx.Done():
		return context.Cause(ctx)
	}
	// The connection that was kept may have been closed long ago.
	if v.conn == nil || v.until(ctx, v.look) != nil {
		if v.conn != nil {
			v.conn.Close()
		}
		if v.conn, err = s.dial(ctx); err == nil {
			err = v.until(ctx, v.look)
		}
	}
	if err == nil {
		if v.isMaster() && s.stored.Run == v.info["run_id"] && !s.stored.Last {
			v.mark, v.erased = s.stored, v.mark != s.stored
		} else {
			s.stored = mark{}
		}
		readOnly := v.config["replica-read-only"] == "yes"
		if v.unread == nil {
			s.writable = v.mark.Epoch > 0 && (s.writable || !readOnly && !v.isMaster())
		}
		v.wasWritable = s.writable && readOnly
		s.snapshot.Store(v.snapshot())
		err = v.until(ctx, func() error { return do(v) })
	}
	switch {
	case err != nil && ctx.Err() != nil:
		return context.Cause(ctx)
	case isRefusal(err, "NOAUTH"), isRefusal(err, "WRONGPASS"), isRefusal(err, "NOPERM"), isRefusal(err, "ERR AUTH"):
		return fmt.Errorf("%w: check the URL's user and password: %w", database.ErrUnsuitable, err)
	case isRefusal(err, "ERR unknown command"), isRefusal(err, "ERR syntax"):
		return fmt.Errorf("%w: it must be of version 7 or later, with no command renamed: %w", database.ErrUnsuitable, err)
	}
	return err
}

// visitLoaded waits until the mark can be read.
func (s *server) visitLoaded(ctx context.Context, do func(*visit) error) error {
	for began := time.Now(); ; {
		err := s.visit(ctx, func(v *visit) error {
			if v.unread != nil {
				return v.unread
			}
			return do(v)
		})
		if !isRefusal(err, "LOADING") || local.Pause(ctx, began) != nil {
			return err
		}
	}
}

// until closes the connection if ctx ends before the work does.
func (v *visit) until(ctx context.Context, work func() error) error {
	conn := v.conn
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	return work()
}

func (v *visit) look() error {
	replies, err := v.send(
		command{"FUNCTION", "LIST", "LIBRARYNAME", library, "WITHCODE"},
		command{"INFO", "server", "replication", "cluster", "keyspace"},
		command{"CONFIG", "GET", "appendonly", "appendfsync", "no-appendfsync-on-rewrite", "repl-diskless-load", "replica-read-only",
			"replica-serve-stale-data", "min-replicas-to-write", "maxmemory", "masteruser", "repl-ping-replica-period", "dir",
			"propagation-error-behavior", "tls-replication"},
	)
	if err != nil {
		return err
	}
	info, infoErr := redis.String(replies[1], nil)
	config, configErr := redis.StringMap(replies[2], nil)
	v.info, v.config = parseInfo(info), config
	v.mark, v.unread = readMark(replies[0])
	return cmp.Or(infoErr, configErr)
}

func (v *visit) snapshot() *string {
	if v.config["appendonly"] == "yes" {
		return nil
	}
	return new(v.config["dir"] + "/temp-" + v.info["process_id"] + ".rdb")
}

// number is zero for a field that is missing.
func number(field string) int64 {
	n, _ := strconv.ParseInt(field, 10, 64)
	return n
}

func readMark(reply any) (mark, error) {
	libraries, err := redis.Values(reply, nil)
	if len(libraries) == 0 {
		return mark{}, err
	}
	fields, _ := libraries[0].([]any)
	if len(fields) == 0 {
		return mark{}, errors.New("FUNCTION LIST has given an empty library")
	}
	code, _ := fields[len(fields)-1].([]byte)
	return parseMark(string(code))
}

func parseInfo(text string) map[string]string {
	fields := map[string]string{}
	for line := range strings.Lines(text) {
		if name, value, found := strings.Cut(strings.TrimSpace(line), ":"); found {
			fields[name] = value
		}
	}
	return fields
}

type command []any

// send has the commands run in one packet, and returns their replies, of which any may be a refusal.
func (v *visit) send(commands ...command) ([]any, error) {
	for _, c := range commands {
		if err := v.conn.Send(c[0].(string), c[1:]...); err != nil {
			return nil, err
		}
	}
	return redis.Values(v.conn.Do(""))
}

// do is send, but that it returns the last reply or the first refusal. The commands after one that is refused still run.
func (v *visit) do(commands ...command) (last any, err error) {
	replies, err := v.send(commands...)
	for _, last = range replies {
		if refusal, refused := last.(redis.Error); refused {
			return nil, refusal
		}
	}
	return last, err
}

func isRefusal(err error, prefix string) bool {
	refusal, refused := errors.AsType[redis.Error](err)
	return refused && strings.HasPrefix(string(refusal), prefix)
}

func (s *server) Processes(ctx context.Context) ([]int, error) {
	return s.process.Find(func() (pid int, err error) {
		err = s.visit(ctx, func(v *visit) (err error) {
			pid, err = strconv.Atoi(v.info["process_id"])
			return err
		})
		return pid, err
	}, "redis", "valkey")
}
