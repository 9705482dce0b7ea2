package server

import (
	"context"
	"io"
	"time"

	"google.golang.org/grpc"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/state"
	"tenure/internal/core/timing"
	"tenure/internal/network/certs"
	"tenure/internal/server/budget"
	"tenure/internal/storage/backup"
	"tenure/internal/storage/store"
)

const (
	backupChunkBytes = 512 << 10
	backupHeldBytes  = 2*backupChunkBytes + store.BulkBytes // A chunk, the records that are being gathered for the next, and those read ahead.
	// A backup comes from one view of the store, which a caller that has stopped reading may hold for this long.
	maxBackupStall = time.Minute
)

// currentView returns a view that has all that was acknowledged before the call. The leader has confirmed its index with a majority.
func (h *host) currentView(ctx context.Context, confirm func(context.Context) (uint64, *pb.Refusal)) (*store.View, error) {
	if h.store == nil {
		return nil, pb.Refuse(pb.Reason_NOT_LEADER, "this server has no state yet").After(retryHint())
	}
	index, refusal := confirm(ctx)
	if refusal != nil {
		return nil, refusal
	}
	for began := time.Now(); time.Since(began) < h.status.Load().CallTimeout && ctx.Err() == nil; h.rest(timing.Tick) {
		head, err := h.store.Head()
		if err != nil { // As when the replica has ended, and the confirmation may be its successor's.
			break
		}
		if head.Applied.GetIndex() >= index {
			return h.store.View(), nil
		}
	}
	lagging := pb.Refuse(pb.Reason_NOT_LEADER, "this server lags behind entry %d of the log", index).After(retryHint())
	if view := h.status.Load().View; view.GetLeader() != view.GetServer() {
		lagging.Leader = view.Configuration.Server(view.Leader).GetAddress()
	}
	return nil, lagging
}

func (s clusterService) Backup(_ *pb.BackupRequest, stream grpc.ServerStreamingServer[pb.BackupChunk]) error {
	who, err := s.require(stream.Context(), certs.Caller.MayBackUp)
	if err != nil {
		return err
	}
	h := s.host.Load()
	view, err := h.currentView(stream.Context(), s.confirm)
	if err != nil {
		return err
	}
	defer view.Close()
	// A follower may have only just applied a ban, and not yet have put it in force.
	if banned, err := state.Bans(view); err == nil {
		s.enforce(h.status.Load().View.GetConfiguration().GetClusterId(), banned)
	}
	if _, err := s.require(stream.Context(), certs.Caller.MayBackUp); err != nil {
		return err
	}
	s.Log.Info("operator action", "by", who, "call", "backup")
	conn := connOf(stream.Context())
	conn.Hold(backupHeldBytes)
	defer conn.Hold(-backupHeldBytes)

	// The pipe lets go of the store even while Send is stuck, so a slow caller cannot hold up the next replica.
	file, w := io.Pipe()
	abandon := func() { file.Close() }
	defer abandon()
	defer context.AfterFunc(h.ctx, abandon)()
	stall := time.AfterFunc(maxBackupStall, abandon)
	defer stall.Stop()
	go func() {
		defer view.Close() // Even while Send is stuck.
		_, err := backup.Write(w, view.Bulk(), time.Now())
		w.CloseWithError(err)
	}()
	for chunk := make([]byte, backupChunkBytes); ; stall.Reset(maxBackupStall) {
		n, err := file.Read(chunk)
		if err == io.EOF {
			return nil
		} else if err != nil {
			return pb.Refuse(pb.Reason_OVERLOADED, "the backup was cut short: %v", err).After(retryHint())
		}
		if err := s.budget.Wait(stream.Context(), conn, budget.Bulk, budget.Cost{Time: time.Duration(n) * backpressure.CodingCost, Bytes: n}); err != nil {
			return err
		}
		conn.Prepay(n)
		if err := stream.Send(&pb.BackupChunk{Data: chunk[:n]}); err != nil {
			return err
		}
	}
}

func (s clusterService) NoteBackup(ctx context.Context, _ *pb.NoteBackupRequest) (*pb.NoteBackupResponse, error) {
	if _, err := s.require(ctx, certs.Caller.MayBackUp); err != nil {
		return nil, err
	}
	s.backedUpAt.Store(time.Now().Unix())
	return &pb.NoteBackupResponse{}, nil
}
