package sidecar

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"tenure/client"
	"tenure/internal/database"
	"tenure/internal/process/procstat"
)

// An instance is one run of a database. It is known by the oldest process that the pids hook names, since workers come and go.
// A database that has restarted may have lost writes, so what was read of one instance says nothing of the next.
type instance struct {
	pid   int
	began uint64 // In the kernel's ticks since the boot.
}

// runs is true unless the process is shown to have ended.
func (i instance) runs() bool { return procstat.Runs(i.pid, i.began) }

// instances is what a keeper knows of its database's restarts. It stays zero without both a pids hook and a position hook.
type instances struct {
	telling sync.Mutex // It is held while the cluster is told of a restart, so that this is done once.

	mu sync.Mutex
	// told is the instance that the cluster has heard of, and read is the one that last gave a position as a standby, or began to lead.
	told, read instance
	// ownUntil is set by a demotion that restarts the database. The next instance is that demotion's if it is seen by then.
	ownUntil client.Instant
}

func (s *instances) expectOwn(until client.Instant) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.ownUntil = until
}

// isOwn reports whether a new instance was started by our own demotion. It is true of only one instance for each demotion.
func (s *instances) isOwn(now client.Instant) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	until := s.ownUntil
	s.ownUntil = 0
	return now < until
}

// expectsOwn reports whether our own demotion may still be restarting the database.
func (s *instances) expectsOwn(now client.Instant) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return now < s.ownUntil
}

func (s *instances) known() instance {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.told
}

func (s *instances) isKnown(i instance) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.told = i
}

func (s *instances) wasRead(i instance) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.read = i
}

// checkUnchanged fails if the cluster's choice of this database rests on the position of an instance that has ended.
func (s *instances) checkUnchanged() error {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.read.pid != 0 && !s.read.runs() {
		return errRestarted
	}
	return nil
}

// presentInstance returns the oldest live one of the processes that were last named.
func (db replica) presentInstance() instance {
	for _, i := range db.named.instances() {
		if db.hasPosition() && i.runs() {
			return i
		}
	}
	return instance{}
}

// expectRestart is called before a demotion. If a driver demotes a sound database by restarting it, nothing is lost, so the cluster is not
// told of that restart. If it were, it would refuse the last position, and wait for every member of the quorum. ended is the lease's error.
func (k *keeper) expectRestart(why, ended error, patience time.Duration) {
	_, restarts := k.db.driver.(database.Restarter)
	sound := releaseReason(why) == client.Planned || ended != nil && errors.Is(why, ended)
	if restarts && sound && k.instance.known().runs() {
		k.instance.expectOwn(client.Now().Add(patience + k.db.CheckTime))
	}
}

// noteInstance returns once the cluster has heard of the instance that the pids hook has last named.
func (k *keeper) noteInstance(ctx context.Context) error {
	if !k.db.hasPids() || !k.db.hasPosition() {
		return nil
	}
	k.instance.telling.Lock()
	defer k.instance.telling.Unlock()
	switch present := k.db.presentInstance(); present {
	case instance{}:
		return k.db.blame("pids", errNoProcess)
	case k.instance.known():
	default:
		k.guard.forget()
		if k.instance.isOwn(client.Now()) {
			k.instance.isKnown(present)
			return nil
		}
		if err := k.tellRestart(ctx); err != nil {
			return fmt.Errorf("tell the cluster that the database has restarted: %w", err)
		}
		if k.instance.known().pid != 0 {
			k.db.log().Info("the database has restarted", "pid", present.pid)
		}
		k.instance.isKnown(present)
	}
	return nil
}

// noteStop returns once the cluster has heard, if the instance that it knows of has ended. Whatever is read afterwards is of another run, or
// of files that may lack the last writes.
func (k *keeper) noteStop(ctx context.Context) error {
	k.instance.telling.Lock()
	defer k.instance.telling.Unlock()
	if known := k.instance.known(); known.pid == 0 || known.runs() || k.instance.expectsOwn(client.Now()) {
		return nil
	}
	if err := k.tellRestart(ctx); err != nil {
		return fmt.Errorf("tell the cluster that the database has stopped: %w", err)
	}
	k.instance.isKnown(instance{})
	return nil
}

func (k *keeper) tellRestart(ctx context.Context) error { return k.node.Restarted(ctx, k.db.Shard) }

// generation changes whenever the machine or any of the databases has restarted. It is zero if that could not be seen.
// It is for the registration, which tells the cluster of the instances that run now.
func generation(keepers []*keeper) uint64 {
	var all []string
	for _, k := range keepers {
		i := k.db.presentInstance()
		k.guard.forget()
		k.instance.isKnown(i)
		if i.pid != 0 {
			all = append(all, fmt.Sprint(k.db.Shard, i))
		}
	}
	if len(all) < len(keepers) {
		return 0
	}
	slices.Sort(all)
	sum := sha256.Sum256(fmt.Appendf(nil, "%q %q", machine(), all))
	return binary.BigEndian.Uint64(sum[:])
}
