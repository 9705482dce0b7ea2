package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	pb "tenure/api/tenure/v1"
)

// A movingCluster has another server each time that it is asked, up to the third.
type movingCluster struct {
	pb.ClusterServiceClient
	asked atomic.Int32
}

func (c *movingCluster) Status(context.Context, *pb.StatusRequest, ...grpc.CallOption) (*pb.StatusResponse, error) {
	return &pb.StatusResponse{Servers: []*pb.Server{{Address: fmt.Sprint("s:", min(c.asked.Add(1), 3))}}}, nil
}

func TestPublishingOutlastsAHookThatHangs(t *testing.T) {
	for current, hang := range map[string]string{"list": "exec sleep 600", "told": "timeout 0.1 sleep 600"} {
		t.Run(current, func(t *testing.T) {
			t.Chdir(t.TempDir())
			p := &program{stdout: io.Discard, stderr: io.Discard}
			w := publisher{clusterPublish: &clusterPublish{File: "list"}, program: p, cluster: new(movingCluster)}
			w.hook = changeHook{command: "test $TENURE_SERVERS != s:1 || " + hang + "; echo $TENURE_SERVERS >told", program: p}
			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
			defer cancel()
			isCurrent := func() bool {
				text, _ := os.ReadFile(current)
				return strings.Contains(string(text), "s:3")
			}
			var seen atomic.Bool
			go func() {
				for ; ctx.Err() == nil && !seen.Load(); time.Sleep(10 * time.Millisecond) {
					seen.Store(isCurrent())
				}
				cancel()
			}()
			if err := w.run(ctx); err != nil || !seen.Load() {
				t.Errorf("the file %s has not followed the cluster (error: %v)", current, err)
			}
		})
	}
}
