package etcdimport

import (
	"bytes"
	"context"
	"slices"
	"strconv"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	tenurev1 "tenure/api/tenure/v1"
)

// A key that Tenure lacks may be one that an interrupted import has yet to write, or one that a client has deleted since. To tell these
// apart, an import that has finished leaves a second note beside that of its raise, under its prefix with a zero byte added.

func (e *Endpoint) finish(ctx context.Context, source Source) error {
	return e.raise(ctx, source.Revision, append(slices.Clone(source.Prefix), 0))
}

// finishedUnder returns the prefix of the import that a note shows to have finished. Tenure cuts long prefixes short, and merges
// all notes into an empty one if there are many. Such a note may have been either kind.
func finishedUnder(note []byte) (prefix []byte, finished bool) {
	prefix, finished = bytes.CutSuffix(note, []byte{0})
	return prefix, finished || len(note) == 0 || len(note) >= tenurev1.MaxNameBytes
}

// deletedSince returns the keys that a plan would create, and that a finished import may have brought here already.
func (e *Endpoint) deletedSince(ctx context.Context, source Source, plan *Plan) (deleted []*mvccpb.KeyValue, err error) {
	missing := slices.DeleteFunc(slices.Clone(plan.Steps), func(s Step) bool { return s.Over != nil })
	if len(missing) == 0 {
		return nil, nil
	}
	eldest := strconv.FormatInt(missing[0].From.CreateRevision, 10)
	ctx = metadata.AppendToOutgoingContext(ctx, tenurev1.ImportedSinceHeader, eldest, tenurev1.ImportPrefixHeader, string(source.Prefix))
	var answer metadata.MD
	if _, err := pb.NewKVClient(e.conn).Txn(ctx, &pb.TxnRequest{}, grpc.Header(&answer)); err != nil {
		return nil, err
	}
	for _, step := range missing {
		brought := func(note string) bool {
			prefix, finished := finishedUnder([]byte(note))
			return finished && bytes.HasPrefix(step.Key(), prefix)
		}
		if slices.ContainsFunc(answer.Get(tenurev1.ImportPrefixHeader), brought) {
			deleted = append(deleted, step.From)
		}
	}
	return deleted, nil
}
