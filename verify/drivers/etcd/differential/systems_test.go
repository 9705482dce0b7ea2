package differential

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/server/v3/embed"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// patience bounds every wait.
const patience = 30 * time.Second

// A system is etcd or Tenure.
type system struct{ endpoints []*endpoint }

// An endpoint is one server's port.
type endpoint struct {
	address string
	conn    *grpc.ClientConn
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (s *system) add(t *testing.T, address string) {
	conn, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	must(t, err)
	t.Cleanup(func() { conn.Close() })
	s.endpoints = append(s.endpoints, &endpoint{address, conn})
}

// loopback is an address that nothing else is likely to have.
func loopback() string { return fmt.Sprintf("127.%d.%d.%d", 1+rand.N(250), rand.N(250), 1+rand.N(250)) }

func startEtcd(t *testing.T) *system {
	host, c := loopback(), embed.NewConfig()
	clients, peers := []url.URL{{Scheme: "http", Host: host + ":7379"}}, []url.URL{{Scheme: "http", Host: host + ":7380"}}
	c.ListenClientUrls, c.AdvertiseClientUrls = clients, clients
	c.ListenPeerUrls, c.AdvertisePeerUrls = peers, peers
	c.InitialCluster = c.InitialClusterFromName(c.Name)
	c.Dir, c.LogLevel = t.TempDir(), "fatal"
	c.EnableGRPCGateway, c.UnsafeNoFsync = true, true
	etcd, err := embed.StartEtcd(c)
	must(t, err)
	t.Cleanup(etcd.Close)
	<-etcd.Server.ReadyNotify()
	s := new(system)
	s.add(t, clients[0].Host)
	return s
}

func complete(t *testing.T, program string, args ...string) {
	if output, err := exec.Command(program, args...).CombinedOutput(); err != nil {
		t.Fatalf("%s %v: %v\n%s", program, args, err, output)
	}
}

func buildTenure(t *testing.T) string {
	program := filepath.Join(t.TempDir(), "tenure")
	complete(t, "go", "build", "-C", "../../../..", "-o", program, "./cmd/tenure")
	return program
}

func startTenure(t *testing.T, program string) *system {
	s, init := new(system), []string{"cluster", "init", "--timeout", patience.String()}
	var hosts []string
	for i := range 3 {
		host := loopback()
		server := exec.CommandContext(t.Context(), program, "serve", "--name", fmt.Sprint("s", i+1), "--data-dir", t.TempDir(),
			"--listen", host+":7400", "--etcd-listen", host+":7379", "--log-level", "error")
		server.Stderr = t.Output()
		must(t, server.Start())
		t.Cleanup(func() { _ = server.Wait() }) // It has been killed.
		hosts, init = append(hosts, host), append(init, host+":7400")
	}
	complete(t, program, init...)
	for _, host := range hosts {
		s.add(t, host+":7379")
	}
	return s
}

// A route is how a request is sent.
type route struct {
	method, path string
	answer       proto.Message
}

func routeOf(request proto.Message) route {
	switch request.(type) {
	case *pb.RangeRequest:
		return route{pb.KV_Range_FullMethodName, "kv/range", new(pb.RangeResponse)}
	case *pb.PutRequest:
		return route{pb.KV_Put_FullMethodName, "kv/put", new(pb.PutResponse)}
	case *pb.DeleteRangeRequest:
		return route{pb.KV_DeleteRange_FullMethodName, "kv/deleterange", new(pb.DeleteRangeResponse)}
	case *pb.TxnRequest:
		return route{pb.KV_Txn_FullMethodName, "kv/txn", new(pb.TxnResponse)}
	case *pb.LeaseGrantRequest:
		return route{pb.Lease_LeaseGrant_FullMethodName, "lease/grant", new(pb.LeaseGrantResponse)}
	case *pb.LeaseRevokeRequest:
		return route{pb.Lease_LeaseRevoke_FullMethodName, "lease/revoke", new(pb.LeaseRevokeResponse)}
	case *pb.LeaseKeepAliveRequest: // A stream, with one message each way.
		return route{pb.Lease_LeaseKeepAlive_FullMethodName, "lease/keepalive", new(pb.LeaseKeepAliveResponse)}
	case *pb.LeaseTimeToLiveRequest:
		return route{pb.Lease_LeaseTimeToLive_FullMethodName, "lease/timetolive", new(pb.LeaseTimeToLiveResponse)}
	case *pb.LeaseLeasesRequest:
		return route{pb.Lease_LeaseLeases_FullMethodName, "lease/leases", new(pb.LeaseLeasesResponse)}
	}
	panic(fmt.Sprintf("no route for %T", request))
}

// An answer's text is all of it that must be the same.
type answer struct {
	text, refusal string
	revision      int64
}

func (a answer) kind() string { return cmp.Or(a.refusal, "answered") }

func (e *endpoint) grpc(t *testing.T, request proto.Message) answer {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	r := routeOf(request)
	if err := e.conn.Invoke(ctx, r.method, request, r.answer); err != nil {
		return answer{text: err.Error(), refusal: status.Convert(err).Message()}
	}
	return parse(t, "OK", asJSON(r.answer))
}

func (e *endpoint) json(t *testing.T, request proto.Message) answer {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	response := e.post(ctx, t, routeOf(request).path, request)
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	must(t, err)
	return parse(t, response.Status, text)
}

func (e *endpoint) post(ctx context.Context, t *testing.T, path string, body proto.Message) *http.Response {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+e.address+"/v3/"+path, bytes.NewReader(asJSON(body)))
	must(t, err)
	response, err := http.DefaultClient.Do(request)
	must(t, err)
	return response
}

func asJSON(m proto.Message) []byte {
	text, err := protojson.MarshalOptions{UseProtoNames: true}.Marshal(m)
	if err != nil {
		panic(err)
	}
	return text
}

func parse(t *testing.T, status string, text []byte) answer {
	var fields map[string]any
	if err := json.Unmarshal(text, &fields); err != nil {
		t.Fatalf("%s: %v: %s", status, err, text)
	}
	refusal, _ := fields["message"].(string)
	header, _ := fields["header"].(map[string]any)
	scrub(fields)
	return answer{text: fmt.Sprint(status, " ", canonical(fields)), refusal: refusal, revision: number(header["revision"])}
}

// canonical has an object's fields in order.
func canonical(value any) string {
	text, _ := json.Marshal(value) // It came from JSON.
	return string(text)
}

// number reads one of 64 bits, which JSON has as a string and leaves out if it is zero.
func number(field any) int64 {
	n, _ := strconv.ParseInt(fmt.Sprint(field), 10, 64)
	return n
}
