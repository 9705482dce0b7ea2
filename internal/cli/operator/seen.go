package operator

import (
	"context"
	"iter"
	"time"

	pb "tenure/api/tenure/v1"
)

// Seen reports whether any server that answers in time has been shown such a certificate.
func (o *Operator) Seen(ctx context.Context, request *pb.SeenRequest, within time.Duration) (bool, error) {
	status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return false, err
	}
	for answer := range o.askSeen(ctx, status, request, within) {
		if answer.GetSeen() {
			return true, nil
		}
	}
	return false, nil
}

// askSeen yields nil for a server that does not answer in time.
func (o *Operator) askSeen(ctx context.Context, status *pb.StatusResponse, request *pb.SeenRequest, within time.Duration) iter.Seq[*pb.SeenResponse] {
	return func(yield func(*pb.SeenResponse) bool) {
		ctx, cancel := context.WithTimeout(ctx, within)
		defer cancel()
		answers := make(chan *pb.SeenResponse, len(status.Servers))
		for _, s := range status.Servers {
			go func() {
				answer, _ := callAt(ctx, o, s.Address, pb.ClusterServiceClient.Seen, request)
				answers <- answer
			}()
		}
		for range status.Servers {
			if !yield(<-answers) {
				return
			}
		}
	}
}
