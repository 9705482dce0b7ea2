package etcd

import (
	"context"
	"errors"
	"sync/atomic"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"golang.org/x/sync/semaphore"
	"google.golang.org/grpc/status"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/keyspace"
)

// A connection's calls under way may have answers of so many bytes, and its caller may have as many more unsent.
const answerRoom = 32 << 20

// answers bounds the memory of one connection's large answers. Not reading the connection cannot do that: a call is found to be large
// only after it has been read, and by then so have a thousand others.
type answers struct {
	room       *semaphore.Weighted
	unanswered atomic.Int64 // The calls that had room, and found no leader.
}

// withRoom makes an attempt once there is room for as large an answer as its effort allows.
func (c *connection) withRoom(ctx context.Context, effort pb.KeyspaceRequest_Effort, attempt func() (*pb.KeyspaceResponse, error)) (*pb.KeyspaceResponse, error) {
	a, size := &c.answers, int64(keyspace.MaxAnswerBytes)
	switch effort {
	case pb.KeyspaceRequest_LIGHT:
		return attempt()
	case pb.KeyspaceRequest_MEDIUM:
		size /= 4
	}
	unanswered := a.unanswered.Load()
	if err := a.room.Acquire(ctx, size); err != nil {
		return nil, status.FromContextError(err).Err()
	}
	defer a.room.Release(size)
	// Another call found no leader while this one waited. Otherwise each waiting call would take its own time to find that out.
	if a.unanswered.Load() > unanswered {
		return nil, rpctypes.ErrGRPCNoLeader
	}
	for c.account.Unsent() > answerRoom {
		if err := pause(ctx, retrySoon); err != nil {
			return nil, err
		}
	}
	response, err := attempt()
	if errors.Is(err, rpctypes.ErrGRPCNoLeader) || errors.Is(err, rpctypes.ErrGRPCTimeout) {
		a.unanswered.Add(1)
	}
	return response, err
}
