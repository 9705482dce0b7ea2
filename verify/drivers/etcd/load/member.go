//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"tenure/internal/process/mailbox"
)

// These are Patroni's defaults. It gives each of three servers a third of its retry_timeout.
const (
	ttl         = 30
	loopWait    = 10 * time.Second
	attemptTime = 10 * time.Second / 3
)

// A member does what one Patroni does. It uses one server at a time, and watches its cluster's keys. In each loop it keeps its lease alive and
// writes its own key, and the primary writes its position too.
type member struct {
	*fleet
	prefix  string
	number  int // The primary's is zero.
	client  *clientv3.Client
	server  int
	lease   clientv3.LeaseID
	written int64 // The revision of its last write.

	watched atomic.Int64 // That of its last event.
	news    mailbox.Bell
}

func (m *member) join(ctx context.Context) (err error) {
	if m.client, err = dial(m.servers[m.server].address); err != nil {
		return err
	}
	granted, err := m.client.Grant(ctx, ttl)
	if err != nil {
		return err
	}
	m.lease, m.news = granted.ID, mailbox.NewBell()
	go m.watch(ctx, m.client.Watch(ctx, m.prefix, clientv3.WithPrefix()))
	key := m.prefix + "leader"
	_, err = m.client.Txn(ctx).If(clientv3.Compare(clientv3.CreateRevision(key), "=", 0)).
		Then(clientv3.OpPut(key, fmt.Sprint(m.number), clientv3.WithLease(m.lease))).Else(clientv3.OpGet(m.prefix, clientv3.WithPrefix())).Commit()
	return err
}

// watch requires that no key is deleted, and that it is told of each version of a key once and in order.
func (m *member) watch(ctx context.Context, responses clientv3.WatchChan) {
	versions := map[string]int64{}
	for r := range responses {
		for _, e := range r.Events {
			if last, known := versions[string(e.Kv.Key)]; e.Kv.Version == 0 || known && e.Kv.Version != last+1 {
				m.fail(fmt.Errorf("after version %d, a watcher was sent %v", last, e))
			}
			versions[string(e.Kv.Key)] = e.Kv.Version
			m.watched.Store(e.Kv.ModRevision)
		}
		m.news.Ring()
		if r.Err() != nil && ctx.Err() == nil {
			m.fail(r.Err())
		}
	}
}

func (m *member) run(ctx context.Context, rush <-chan struct{}) {
	loop := time.NewTimer(rand.N(loopWait))
	for ctx.Err() == nil {
		select {
		case <-loop.C:
			loop.Reset(loopWait)
			m.do(ctx, func(ctx context.Context) error {
				_, err := m.client.KeepAliveOnce(ctx, m.lease)
				return err
			})
			m.writeAll(ctx)
		case <-rush:
			if !m.rushing.Load() {
				rush = nil
				continue
			}
			m.writeAll(ctx)
			m.awaitOwnEvent(ctx) // Or a server could leave its watchers behind.
		case <-ctx.Done():
		}
	}
}

func (m *member) writeAll(ctx context.Context) {
	m.write(ctx, fmt.Sprint("members/", m.number), 250, m.lease)
	if m.number == 0 {
		m.write(ctx, "status", 100, clientv3.NoLease)
	}
}

func (m *member) write(ctx context.Context, key string, size int, lease clientv3.LeaseID) {
	value := fmt.Sprint(rand.Uint64(), strings.Repeat(".", size))
	m.do(ctx, func(ctx context.Context) error {
		r, err := m.client.Put(ctx, m.prefix+key, value, clientv3.WithLease(lease))
		if err == nil {
			m.written = r.Header.Revision
			m.writes.Add(1)
		}
		return err
	})
}

func (m *member) awaitOwnEvent(ctx context.Context) {
	for m.watched.Load() < m.written && ctx.Err() == nil {
		select {
		case <-m.news:
		case <-ctx.Done():
		}
	}
}

// do goes on to the next server until a call succeeds, and notes how long that took.
func (m *member) do(ctx context.Context, call func(context.Context) error) {
	for began, first := time.Now(), m.server; ctx.Err() == nil; {
		attempt, cancel := context.WithTimeout(context.Background(), attemptTime) // Thousands would queue for the lock of one parent.
		err := call(attempt)
		cancel()
		if err == nil {
			m.waits[first].add(time.Since(began))
			return
		} else if errors.Is(err, rpctypes.ErrLeaseNotFound) {
			m.fail(fmt.Errorf("member %d of %s has lost its lease", m.number, m.prefix))
		}
		m.server = (m.server + 1 + rand.N(len(m.servers)-1)) % len(m.servers)
		m.client.SetEndpoints(m.servers[m.server].address)
	}
}
