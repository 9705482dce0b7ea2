package host

import (
	"cmp"
	"context"
	"errors"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/replica"
	"tenure/internal/storage/snapshot"
	"tenure/internal/storage/store"
)

// A download is a snapshot that is being fetched. A download with no fetcher stands for the deletion of an abandoned one. Nothing else may touch the
// download's directory while there is either.
type download struct {
	fetcher *snapshot.Fetcher
	sources []*pb.Server
	cancel  context.CancelFunc
}

func (d *download) progress() *pb.Download {
	if d == nil || d.fetcher == nil {
		return nil
	}
	return d.fetcher.Progress()
}

// order starts a download. If one is under way already it goes on, unless the order names none of its sources, in which case it is cancelled.
func (h *host) order(order *replica.SnapshotOrder) {
	if d := h.download; d != nil {
		if !slices.ContainsFunc(order.Sources, func(s *pb.Server) bool { return sourceAt(d.sources, s.RaftAddress).GetId() == s.Id }) {
			d.cancel()
		}
		return
	}
	ctx, cancel := context.WithCancel(h.ctx)
	d := &download{snapshot.NewFetcher(h.disk, h.dir.DownloadDir(), dialer(h.links, order.Sources), cmp.Or(h.SnapshotRate, DefaultSnapshotRate)), order.Sources, cancel}
	h.download = d
	h.downloadDropped = false
	h.Log.Info("fetching a snapshot", "from", order.Sources[0].Name)
	h.workers.Go(func() {
		defer cancel()
		staged, err := d.fetcher.Fetch(ctx, raftAddresses(order.Sources), order.MinIndex)
		if err != nil && ctx.Err() == nil {
			h.fail("download a snapshot", err)
			return
		}
		if staged != "" {
			h.offer(staged)
		}
		h.endDownload()
	})
}

func (h *host) endDownload() { h.post(func(*replica.Replica, mono.Instant) { h.download = nil }) }

// dropDownload cancels and deletes any download, once the server has caught up. A partial snapshot outlasts a restart so that it can be resumed, and
// would otherwise take up space until the next snapshot was needed.
func (h *host) dropDownload() {
	switch {
	case h.download != nil:
		h.download.cancel()
	case !h.downloadDropped:
		h.download = &download{cancel: func() {}}
		h.downloadDropped = true
		h.workers.Go(func() {
			if err := h.disk.FS.RemoveAll(h.dir.DownloadDir()); err != nil {
				h.Log.Warn("cannot delete an abandoned download", "error", err)
			}
			h.endDownload()
		})
	}
}

// offer asks the replica whether it still wants a snapshot that has arrived. If it does, the replica ends so that the snapshot can be installed.
// Otherwise the snapshot is deleted.
func (h *host) offer(staged string) {
	head, err := store.Inspect(h.disk, staged)
	wanted := make(chan bool, 1)
	h.post(func(r *replica.Replica, now mono.Instant) {
		wants := err == nil && r.Wants(now, head.Applied.GetIndex())
		wanted <- wants
		if wants {
			h.finish(&ending{snapshot: staged})
		}
	})
	select {
	case wants := <-wanted:
		if !wants {
			h.Log.Info("discarding a snapshot", "error", errors.Join(err, h.disk.FS.RemoveAll(staged)))
		}
	case <-h.ctx.Done():
	}
}

func sourceAt(sources []*pb.Server, address string) *pb.Server {
	for _, s := range sources {
		if s.RaftAddress == address {
			return s
		}
	}
	return nil
}
