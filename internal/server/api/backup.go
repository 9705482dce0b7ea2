package api

import (
	"context"
	"io"
	"time"

	"google.golang.org/grpc"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/core/state"
	"tenure/internal/network/certs"
	"tenure/internal/server/budget"
	"tenure/internal/server/watch"
	"tenure/internal/storage/backup"
	"tenure/internal/storage/store"
)

const (
	backupChunkBytes = 512 << 10
	backupHeldBytes  = 2*backupChunkBytes + store.BulkBytes // A chunk, the records that are being gathered for the next, and those read ahead.
)

func (s clusterService) Backup(_ *pb.BackupRequest, stream grpc.ServerStreamingServer[pb.BackupChunk]) error {
	who, err := s.require(stream.Context(), certs.Caller.MayBackUp)
	if err != nil {
		return err
	}
	view, lifetime, err := s.host.CurrentView(stream.Context())
	if err != nil {
		return err
	}
	defer view.Close()
	// A follower may have only just applied a ban, and not yet have put it in force.
	if banned, err := state.Bans(view); err == nil {
		s.host.EnforceBans(s.host.Status.Load().View.GetConfiguration().GetClusterId(), banned)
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
	defer context.AfterFunc(lifetime, abandon)()
	stall := time.AfterFunc(watch.MaxViewStall, abandon)
	defer stall.Stop()
	go func() {
		defer view.Close() // Even while Send is stuck.
		_, err := backup.Write(w, view.Bulk(), time.Now())
		w.CloseWithError(err)
	}()
	for chunk := make([]byte, backupChunkBytes); ; stall.Reset(watch.MaxViewStall) {
		n, err := file.Read(chunk)
		if err == io.EOF {
			return nil
		} else if err != nil {
			return pb.Refuse(pb.Reason_OVERLOADED, "the backup was cut short: %v", err).After(policy.RetryHint())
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
