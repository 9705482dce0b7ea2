package server

import (
	"context"
	"io"
	"time"

	"google.golang.org/grpc"

	pb "tenure/api/tenure/v1"
	"tenure/internal/certs"
	"tenure/internal/core/replica"
	"tenure/internal/server/budget"
	"tenure/internal/storage/backup"
)

const (
	backupChunkBytes = 512 << 10
	backupHeldBytes  = 2 * backupChunkBytes // A chunk, and the records that are being gathered for the next.
	// A backup comes from one view of the store, which a caller that has stopped reading may hold for this long.
	maxBackupStall = time.Minute
	// What it costs to read, hash and encode one byte.
	backupByteCost = 3 * time.Nanosecond
)

// current confirms that this server leads, and returns a host whose store has all that was acknowledged before the call.
func (s *server) current(ctx context.Context) (*host, error) {
	h := s.host.Load()
	_, err := s.ask(ctx, replica.Request{Call: &pb.Call{Request: &pb.Call_Status{Status: &pb.StatusRequest{}}}})
	if err == nil && h != s.host.Load() {
		err = pb.Refuse(pb.Reason_NOT_LEADER, "this server no longer leads").After(retryHint())
	}
	return h, err
}

func (s clusterService) Backup(_ *pb.BackupRequest, stream grpc.ServerStreamingServer[pb.BackupChunk]) error {
	who, err := s.require(stream.Context(), certs.Caller.MayBackUp)
	if err != nil {
		return err
	}
	h, err := s.current(stream.Context())
	if err != nil {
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
		view := h.store.View()
		defer view.Close()
		_, err := backup.Write(w, view, time.Now())
		w.CloseWithError(err)
	}()
	for chunk := make([]byte, backupChunkBytes); ; stall.Reset(maxBackupStall) {
		n, err := file.Read(chunk)
		if err == io.EOF {
			return nil
		} else if err != nil {
			return pb.Refuse(pb.Reason_OVERLOADED, "the backup was cut short: %v", err).After(retryHint())
		}
		if err := s.budget.Wait(stream.Context(), conn, budget.Bulk, budget.Cost{Time: time.Duration(n) * backupByteCost, Bytes: n}); err != nil {
			return err
		}
		conn.Prepay(n)
		if err := stream.Send(&pb.BackupChunk{Data: chunk[:n]}); err != nil {
			return err
		}
	}
}
