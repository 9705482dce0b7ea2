package client

import (
	"cmp"
	"context"
	"io"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "tenure/api/tenure/v1"
)

// watchSilence is the time of four of the messages that even a quiet watch is sent, twice a second.
const watchSilence = 2 * time.Second

// A patience is how much silence a watch's streams bear in the midst of a list, or of changes that take several pages. A stream that is
// given up has to begin those again. So the patience doubles each time, or they would never end on a link that stalls now and then.
type patience struct{ doublings atomic.Int32 }

const maxDoublings = 3

var errWatchSilent = status.Error(codes.Unavailable, "the watch has fallen silent")

// Watch hands every change of holder among the shards with the prefix to each, in order and once,
// through changes of leader and of servers. If after is zero, the first message has the whole list
// of holders; otherwise the changes begin after that revision. Every message has a revision, and
// some have nothing else.
//
// A prefix that is wider than the caller's certificate is refused. An empty one is for the certificate's own, which each message then has
// as its Within; if that changes, the error is [ErrRevisionGone]. To resume such a watch from a saved revision, name that prefix.
//
// It asks the leader, and takes over ten times the bytes of a [Router] or of [Conn.Follow]. Use those if only the present holders matter.
//
// It returns only with an error: that of ctx or of each, [ErrSupplanted], or a refusal such as [ErrRevisionGone].
func (c *Conn) Watch(ctx context.Context, prefix string, after uint64, each func(*pb.WatchResponse) error) error {
	var within *string // Of the stream that has brought us to after, if we have read it.
	var p patience
	return c.persist(ctx, func(ctx context.Context, server grpc.ClientConnInterface) (again bool, err error) {
		var opening []*pb.Lease // Held back until it is whole: a stream that breaks starts it over.
		var served string
		worthWait := func() bool { return !c.deposed(server) }
		return readWatch(ctx, server, &pb.WatchRequest{Prefix: prefix, AfterRevision: after, Within: within}, &p, worthWait, func(message *pb.WatchResponse) error {
			served = cmp.Or(message.Within, served)
			opening = append(opening, message.Holders...)
			if message.Revision == 0 {
				return nil
			}
			message.Holders = opening
			opening = nil
			after, within = message.Revision, &served
			message.Within = served
			return each(message)
		})
	}, ErrSupplanted)
}

// readWatch reads one stream to its end, and reports whether another might go on.
func readWatch(ctx context.Context, server grpc.ClientConnInterface, request *pb.WatchRequest, p *patience, worthWait func() bool, each func(*pb.WatchResponse) error) (again bool, err error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	midway := request.AfterRevision == 0
	listen := func() func() {
		long := watchSilence
		if midway {
			long <<= p.doublings.Load()
		}
		return server.(*channel).afterSilence(long, worthWait, func() { cancel(errWatchSilent) })
	}
	stop := listen()
	defer func() { stop() }()
	defer func() {
		if again && context.Cause(ctx) == errWatchSilent {
			err = errWatchSilent
			if midway {
				p.doublings.Store(min(p.doublings.Load()+1, maxDoublings))
			}
		}
	}()

	stream, err := pb.NewLeaseServiceClient(server).Watch(ctx, request)
	if err != nil {
		return passing(err), err
	}
	for {
		message, err := stream.Recv()
		if err == io.EOF {
			err = status.Error(codes.Unavailable, "the server ended the watch")
		}
		if err != nil {
			return passing(err), err
		}
		stop()
		if message.Revision != 0 {
			midway = false
			p.doublings.Store(0)
		} else if !isEmpty(message) {
			midway = true
		}
		if err := each(message); err != nil {
			return false, err
		}
		stop = listen()
	}
}
