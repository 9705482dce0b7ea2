package operator

import (
	"context"
	"fmt"
	"io"
	"time"

	pb "tenure/api/tenure/v1"
)

// Backup copies a backup from the leader. Only backup.Verify can tell that it is whole.
func (o *Operator) Backup(ctx context.Context, w io.Writer) error {
	// Unlike a stream, a call is retried until there is a leader.
	if _, err := o.Cluster.Status(ctx, &pb.StatusRequest{}); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(o.patience, func() { cancel(fmt.Errorf("%w after %v of silence", ErrGaveUp, o.patience)) })
	defer silence.Stop()

	stream, err := pb.NewClusterServiceClient(o.Conn).Backup(ctx, &pb.BackupRequest{})
	for err == nil {
		var chunk *pb.BackupChunk
		if chunk, err = stream.Recv(); err == io.EOF {
			return nil
		} else if err == nil {
			silence.Stop()
			_, err = w.Write(chunk.Data)
			silence.Reset(o.patience)
		}
	}
	if refusal := pb.RefusalOf(err); refusal != nil {
		return refusal
	} else if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
