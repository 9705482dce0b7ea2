package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/hosting"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/core/timing"
	"tenure/internal/process/delay"
	"tenure/internal/server/transport"
	"tenure/internal/storage/snapshot"
	"tenure/internal/storage/store"
)

// scrub reads the state in the background to find damage. When it finds some, it fetches another server's state, and ends the replica to install that.
//
// The server keeps its id, and votes meanwhile. It installs only a snapshot whose last entry is in its own log, so the log does not change, and to
// Raft the install is only a restart.
func (h *host) scrub() {
	for {
		rot := h.dir.Scrub(h.ctx)
		if rot == nil {
			return
		}
		h.Log.Error("this server's state is damaged; it will fetch another, and keep its id. Check its disk", "damage", rot)
		dir := h.disk.FS.PathJoin(h.dir.ScratchDir(), "refetch")
		staged, err := h.refetch(dir)
		if err == nil && h.giveWayTo(staged) {
			return
		}
		h.refetchFrom.Store(0)
		h.Log.Warn("the damaged state has not been replaced", "error", errors.Join(err, h.disk.FS.RemoveAll(dir)))
	}
}

// refetch downloads a state whose last entry is in this server's log. It gives up if the configuration changes, since its sources may have left.
func (h *host) refetch(dir string) (staged string, err error) {
	began := h.Status.Load().Description
	sources := slices.DeleteFunc(slices.Clone(began.Configuration.GetServers()), func(s *pb.Server) bool { return s.Id == began.Server.Id })
	if i := slices.IndexFunc(sources, func(s *pb.Server) bool { return s.Name == began.Leader }); i >= 0 {
		sources = slices.Concat(sources[i+1:], sources[:i+1]) // The leader is asked last, since it has the most to do.
	}
	ctx, cancel := context.WithCancel(h.ctx)
	defer cancel()
	h.workers.Go(func() {
		for delay.Sleep(ctx, choreEvery) && h.Status.Load().Description.Configuration.GetNumber() == began.Configuration.GetNumber() {
		}
		cancel()
	})
	if err := h.disk.FS.RemoveAll(dir); err != nil {
		return "", err
	}
	h.refetchFrom.Store(began.AppliedIndex)
	fetcher := snapshot.NewFetcher(h.disk, dir, dialer(h.links, sources), cmp.Or(h.SnapshotRate, DefaultSnapshotRate))
	if staged, err = fetcher.Fetch(ctx, raftAddresses(sources), began.AppliedIndex); err != nil {
		return "", err
	}
	head, err := store.Inspect(h.disk, staged)
	if err != nil {
		return "", err
	}
	// An entry that this server has applied is committed, so the log cannot lose it before the install.
	for h.Status.Load().Description.AppliedIndex < head.Applied.GetIndex() {
		if !delay.Sleep(ctx, choreEvery) {
			return "", ctx.Err()
		}
	}
	if held, err := h.log.Holds(head.Applied); !held {
		return "", errors.Join(fmt.Errorf("the log does not hold entry %d, where the snapshot is", head.Applied.GetIndex()), err)
	}
	return staged, nil
}

// giveWayTo stops the replica as gently as a shutdown does, so that the snapshot can be installed. It reports false if the server is not a member, or
// if the replica ended for another reason first.
func (h *host) giveWayTo(staged string) bool {
	if h.Status.Load().Description.Stage != pb.Description_MEMBER {
		return false
	}
	since, ended := h.Now(), &ending{snapshot: staged}
	h.post(func(r *replica.Replica, _ mono.Instant) { r.Stop() })
	for delay.Sleep(h.ctx, timing.Tick) {
		h.post(func(r *replica.Replica, now mono.Instant) {
			if hosting.MayStop(now.Sub(since), r.Idle()) {
				h.finish(ended)
			}
		})
	}
	return h.ending == ended
}

// needed is the last entry that neither another server nor the state that is being fetched will want.
func (h *host) needed() uint64 {
	byOthers := h.Status.Load().Needed
	return min(byOthers, cmp.Or(h.refetchFrom.Load(), byOthers))
}

func dialer(links transport.SnapshotDialer, sources []*pb.Server) snapshot.Dial {
	return func(ctx context.Context, address string) (net.Conn, error) {
		return links.DialSnapshot(ctx, sourceAt(sources, address).Id, address)
	}
}

func raftAddresses(servers []*pb.Server) (addresses []string) {
	for _, s := range servers {
		addresses = append(addresses, s.RaftAddress)
	}
	return addresses
}
