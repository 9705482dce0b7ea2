package operator

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/timing"
)

// Backup copies a backup from the leader. Only backup.Verify can tell that it is whole.
func (o *Operator) Backup(ctx context.Context, w io.Writer) error {
	// Unlike a stream, a call is retried until there is a leader.
	status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(o.patience, func() { cancel(fmt.Errorf("%w after %v of silence", ErrGaveUp, o.patience)) })
	defer silence.Stop()

	ctx = metadata.AppendToOutgoingContext(ctx, pb.ClusterHeader, status.ClusterId)
	stream, chunk, err := o.beginAtFollower(ctx, status)
	if err != nil {
		silence.Reset(o.patience)
		stream, chunk, err = o.beginBackup(ctx)
	}
	for err == nil {
		silence.Stop()
		if _, err := w.Write(chunk.Data); err != nil {
			return err
		}
		silence.Reset(o.patience)
		chunk, err = stream.Recv()
	}
	switch refusal := pb.RefusalOf(err); {
	case err == io.EOF:
		return nil
	case refusal != nil:
		return refusal
	case ctx.Err() != nil:
		return context.Cause(ctx)
	}
	return err
}

// NoteBackup tells every server that runs, so that the time outlasts a restart of any. It fails if none could be told.
func (o *Operator) NoteBackup(ctx context.Context, cluster string) error {
	ctx, cancel := context.WithTimeout(metadata.AppendToOutgoingContext(ctx, pb.ClusterHeader, cluster), time.Second)
	defer cancel()
	var asking errgroup.Group
	var told atomic.Bool
	for _, address := range *o.heardOf.Load() {
		asking.Go(func() error {
			_, err := callAt(ctx, o, address, pb.ClusterServiceClient.NoteBackup, &pb.NoteBackupRequest{})
			told.CompareAndSwap(false, err == nil)
			return err
		})
	}
	if err := asking.Wait(); !told.Load() {
		return err
	}
	return nil
}

// beginAtFollower spares the leader, if the follower that lags least can be reached and soon begins.
func (o *Operator) beginAtFollower(ctx context.Context, status *pb.StatusResponse) (pb.ClusterService_BackupClient, *pb.BackupChunk, error) {
	followers := slices.DeleteFunc(slices.Clone(status.Progress), func(p *pb.Progress) bool { return !p.Ready || status.LedBy(p.Id, p.Name) })
	if len(followers) == 0 {
		return nil, nil, errors.New("no follower is ready")
	}
	best := slices.MinFunc(followers, func(a, b *pb.Progress) int { return cmp.Compare(a.LagEntries, b.LagEntries) })
	server, err := o.Conn.Server((&pb.Configuration{Servers: status.Servers}).Server(best.Id).GetAddress())
	if err != nil {
		return nil, nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	late := time.AfterFunc(min(timing.Promise, o.patience/2), cancel)
	stream, first, err := firstChunk(ctx, server)
	if !late.Stop() {
		err = context.DeadlineExceeded
	}
	return stream, first, err
}

func firstChunk(ctx context.Context, server grpc.ClientConnInterface) (pb.ClusterService_BackupClient, *pb.BackupChunk, error) {
	stream, err := pb.NewClusterServiceClient(server).Backup(ctx, &pb.BackupRequest{})
	if err != nil {
		return nil, nil, err
	}
	first, err := stream.Recv()
	return stream, first, err
}

// beginBackup returns a stream and its first chunk. Until that has come, nothing is lost by asking again, and there is
// need to: a stream may go to a server that lags, if the leader is slow to say that it leads.
func (o *Operator) beginBackup(ctx context.Context) (pb.ClusterService_BackupClient, *pb.BackupChunk, error) {
	for server := grpc.ClientConnInterface(o.Conn); ; {
		stream, first, err := firstChunk(ctx, server)
		refusal := pb.RefusalOf(err)
		if !refusal.GetReason().Transient() || Pause(ctx, PollEvery) != nil {
			return stream, first, err
		}
		if refusal.Leader == "" {
			server = o.Conn
		} else if server, err = o.Conn.Server(refusal.Leader); err != nil {
			return nil, nil, err
		}
	}
}
