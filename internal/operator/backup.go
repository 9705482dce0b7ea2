package operator

import (
	"context"
	"fmt"
	"io"
	"time"

	tenurev1 "tenure/api/tenure/v1"
)

// Backup copies a backup from the leader. Only backup.Verify can tell that it is whole.
func (o *Operator) Backup(ctx context.Context, w io.Writer) error {
	// Unlike a stream, a call is retried until there is a leader.
	if _, err := o.Cluster.Status(ctx, &tenurev1.StatusRequest{}); err != nil {
		return err
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	silence := time.AfterFunc(o.patience, func() { cancel(fmt.Errorf("%w after %v of silence", ErrGaveUp, o.patience)) })
	defer silence.Stop()

	stream, err := tenurev1.NewClusterServiceClient(o.Conn).Backup(ctx, &tenurev1.BackupRequest{})
	for err == nil {
		var chunk *tenurev1.BackupChunk
		if chunk, err = stream.Recv(); err == io.EOF {
			return nil
		} else if err == nil {
			silence.Stop()
			_, err = w.Write(chunk.Data)
			silence.Reset(o.patience)
		}
	}
	if refusal := tenurev1.RefusalOf(err); refusal != nil {
		return refusal
	} else if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}
