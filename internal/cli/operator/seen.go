package operator

import (
	"context"
	"time"

	pb "tenure/api/tenure/v1"
)

// Seen reports whether any server that answers in time has been shown such a certificate.
func (o *Operator) Seen(ctx context.Context, request *pb.SeenRequest, within time.Duration) (bool, error) {
	status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return false, err
	}
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	answers := make(chan bool, len(status.Servers))
	for _, s := range status.Servers {
		go func() {
			answer, _ := callAt(ctx, o, s.Address, pb.ClusterServiceClient.Seen, request)
			answers <- answer.GetSeen()
		}()
	}
	for range status.Servers {
		if <-answers {
			return true, nil
		}
	}
	return false, nil
}
