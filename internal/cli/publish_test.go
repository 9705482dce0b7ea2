package cli

import (
	"context"
	"errors"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/grpc"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/lookup"
	"tenure/verify/bubble"
)

type namedCluster struct {
	pb.ClusterServiceClient
	lookup.Service
	trouble error
	ips     atomic.Pointer[map[string]string]
}

func (c *namedCluster) Status(context.Context, *pb.StatusRequest, ...grpc.CallOption) (*pb.StatusResponse, error) {
	return &pb.StatusResponse{Servers: []*pb.Server{{Address: "a:1"}, {Address: "b:1"}}}, c.trouble
}

func (c *namedCluster) LookupHost(_ context.Context, host string) ([]string, error) {
	ip, exists := (*c.ips.Load())[host]
	if ip == "" {
		return nil, &net.DNSError{Name: host, IsNotFound: !exists}
	}
	return []string{ip}, nil
}

func TestTheHostsFileFollowsTheServersNames(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		var cluster namedCluster
		var said strings.Builder
		w := publisher{
			clusterPublish: &clusterPublish{HostsFile: filepath.Join(t.TempDir(), "hosts"), DNSName: "all"},
			program:        &program{stdout: &said, stderr: &said}, cluster: &cluster, resolver: lookup.New(&cluster, time.Second),
		}
		w.hook.program = w.program
		for _, step := range []struct {
			story       string
			ips         map[string]string
			trouble     error
			file, words string
		}{
			{"one name is missing at first", map[string]string{"a": "::1"}, nil, "::1 all\n", "lacks b"},
			{"it appears", map[string]string{"a": "::1", "b": "::2"}, nil, "::1 all\n::2 all\n", "published"},
			{"its look-up fails", map[string]string{"a": "::1", "b": ""}, nil, "::1 all\n::2 all\n", ""},
			{"both move while nobody leads", map[string]string{"a": "::3", "b": "::4"}, errors.New("no leader"), "::3 all\n::4 all\n", "published"},
			{"one ceases to exist", map[string]string{"b": "::4"}, nil, "::4 all\n", "lacks a"},
		} {
			said.Reset()
			cluster.ips.Store(&step.ips)
			cluster.trouble = step.trouble
			err := w.refresh(t.Context(), time.Second)
			if w.hook.startIfDue(t.Context()); w.hook.running != nil {
				err = errors.Join(err, w.hook.finish(<-w.hook.ended))
			}
			file, _ := os.ReadFile(w.HostsFile)
			if words := said.String(); err != nil || string(file) != step.file || !strings.Contains(words, step.words) || step.words == "" && words != "" {
				t.Errorf("%s: the file has %q, after %q and %v", step.story, file, words, err)
			}
		}
	})
}
