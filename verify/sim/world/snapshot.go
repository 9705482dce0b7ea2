package world

import (
	"time"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/replica"
)

// A download is in this many chunks, between any two of which its source may be lost.
const chunks = 5

type download struct {
	source *host
	state  *store
	left   int
	pace   time.Duration
}

// order begins a download from the first source that can serve one, unless one is under way.
func (h *host) order(order *replica.SnapshotOrder) {
	for _, listed := range order.Sources {
		source := h.w.serverAt(listed.RaftAddress).host
		if h.download == nil && h.mayDownload(source) && source.ID() == listed.Id && source.store.applied.Index >= order.MinIndex {
			h.download = &download{source, source.store.clone(), chunks, h.w.Draw(h.w.Download) / chunks}
			h.logf("fetches a snapshot at %d from %s", source.store.applied.Index, source.Name)
			h.fetchChunk()
		}
	}
}

func (h *host) mayDownload(source *host) bool {
	return source != nil && source.host == source && source.store != nil &&
		!source.held && source.stalled&State == 0 && h.reaches(&source.Machine)
}

func (h *host) fetchChunk() {
	d := h.download
	h.replica.Downloading(&pb.Download{Index: d.state.applied.Index, Bytes: uint64(chunks - d.left), TotalBytes: chunks})
	h.onDisk(Log|State, Range{d.pace, d.pace}, func() { h.post(h.chunkArrived) })
}

func (h *host) chunkArrived() {
	d := h.download
	d.left--
	switch {
	case !h.mayDownload(d.source) || h.stalled != 0:
		h.logf("loses its download")
	case d.left > 0:
		h.fetchChunk()
		return
	case h.stopAskedAt == 0 && h.replica.Wants(h.Clock(), d.state.applied.Index):
		h.install(d.state, true)
		return
	}
	h.download = nil
	h.replica.Downloading(nil)
}

// install starts a new replica on the given state. Sessions stay open.
func (h *host) install(s *store, fetched bool) {
	h.logf("installs a state at %d", s.applied.Index)
	if h.flush(); h.host != h {
		return
	}
	h.close()
	h.disk.install(s)
	h.disk.Identity = proto.CloneOf(h.disk.Identity)
	h.disk.Identity.Copied = fetched
	h.w.stored(h.Server, s)
	disk := h.disk.load()
	disk.Trust = h.replica.Trust()
	h.boot(disk)
}
