//go:build linux

package e2e

import (
	"crypto/tls"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc/health/grpc_health_v1"
	reflection "google.golang.org/grpc/reflection/grpc_reflection_v1"

	pb "tenure/api/tenure/v1"
)

// An object is JSON as a script sees it, with none of our own types in between.
type object = map[string]any

type reply struct {
	t      *testing.T
	call   string
	status int
	header http.Header
	body   object
}

// A curl makes each request on a new connection, and follows no redirect.
type curl struct {
	t   *testing.T
	tls *tls.Config
}

func (c curl) try(m *member, method, path, body string, stamps ...string) (reply, error) {
	scheme := "http://"
	if c.tls != nil {
		scheme = "https://"
	}
	request := must(http.NewRequestWithContext(within(c.t, patience), method, scheme+m.httpAddress()+path, strings.NewReader(body)))
	request.Header["Tenure-Stamp"] = stamps
	response, err := (&http.Transport{TLSClientConfig: c.tls, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return reply{}, err
	}
	defer response.Body.Close()
	r := reply{t: c.t, call: fmt.Sprintf("%s %.200s", path, body), status: response.StatusCode, header: response.Header}
	text, err := io.ReadAll(response.Body)
	json.Unmarshal(text, &r.body)
	return r, err
}

// post makes a call at one server. A request that is a string is sent as it is.
func (c curl) post(m *member, call string, request any) reply {
	c.t.Helper()
	body, raw := request.(string)
	if !raw {
		body = string(must(json.Marshal(request)))
	}
	r, err := c.try(m, http.MethodPost, "/v1/"+call, body)
	check(c.t, err)
	return r
}

// ask makes a call as `curl --location --retry` would, so that it finds the leader or waits for one.
func (c curl) ask(of *cluster, call string, request any) (r reply) {
	c.t.Helper()
	m := of.servers[0]
	eventually(c.t, "a leader to answer "+call, func() bool {
		r = c.post(m, call, request)
		for _, other := range of.servers {
			if other.address() == r.body["leader"] {
				m = other
			}
		}
		if r.status == http.StatusTooManyRequests {
			r.hinted()
			return false
		}
		return r.status != http.StatusTemporaryRedirect && r.status != http.StatusServiceUnavailable
	})
	return r
}

func (r reply) ok() object {
	r.t.Helper()
	if r.status != http.StatusOK || r.body == nil {
		r.t.Fatalf("%s: %d %v", r.call, r.status, r.body)
	}
	return r.body
}

func (r reply) refused(status int, reason string) {
	r.t.Helper()
	if r.status != status || r.body["reason"] != reason || r.body["message"] == nil {
		r.t.Errorf("%s: %d %v, want %d %s", r.call, r.status, r.body, status, reason)
	}
}

// hinted checks that the reply is one of the refusals that say when to come back.
func (r reply) hinted() {
	r.t.Helper()
	status := map[any]int{"NOT_LEADER": 503, "NO_QUORUM": 503, "OVERLOADED": 429, "OUTCOME_UNKNOWN": 504}[r.body["reason"]]
	_, badHeader := strconv.Atoi(r.header.Get("Retry-After"))
	_, badField := time.ParseDuration(fmt.Sprint(r.body["retry_after"]))
	if r.status != status || badHeader != nil || badField != nil {
		r.t.Errorf("%s: %d %v with Retry-After %q, want a refusal with a hint", r.call, r.status, r.body, r.header.Get("Retry-After"))
	}
}

func equal(t *testing.T, got, want any) {
	t.Helper()
	if !reflect.DeepEqual(got, want) {
		t.Errorf("got %#v, want %#v", got, want)
	}
}

// number reads a 64-bit number, which JSON carries as a string.
func number(v any) uint64 { return must(strconv.ParseUint(v.(string), 10, 64)) }

func TestTheLifeOfALeaseInJSON(t *testing.T) {
	c := newCluster(t).steady().founded()
	call := func(name string, request any) reply { t.Helper(); return curl{t: t}.ask(c, name, request) }

	a := call("node/register", object{"node": "a", "address": "a:5432", "zone": "east"}).ok()["incarnation"]
	b := call("node/register", object{"node": "b"}).ok()["incarnation"]
	call("node/heartbeat", object{"node": "a", "incarnation": a}).ok()
	equal(t, call("lease/get", object{"shard": "x"}).ok()["holder"], nil)

	// a takes the shard. Asking again renews it, and b is refused.
	token := call("lease/acquire", object{"shard": "x", "node": "a", "incarnation": a, "ttl": "60s"}).ok()["token"]
	equal(t, call("lease/acquire", object{"shard": "x", "node": "a", "incarnation": a, "ttl": "60s"}).ok()["token"], token)
	call("lease/acquire", object{"shard": "x", "node": "a", "incarnation": a, "ttl": "2s"}).refused(400, "INVALID")
	call("lease/acquire", object{"shard": "x", "node": "b", "incarnation": b, "ttl": "2s"}).refused(409, "HELD")
	lease := call("lease/get", object{"shard": "x"}).ok()
	equal(t, []any{lease["holder"], lease["token"]}, []any{"a", token})
	call("lease/check", object{"shard": "x", "token": token}).ok()
	leases := []object{{"shard": "x", "token": token}, {"shard": "y", "token": token}}
	equal(t, call("lease/renew", object{"node": "a", "incarnation": a, "leases": leases}).ok()["stale"], []any{"y"})

	// Only a writes under its token.
	write := func(node string, incarnation any) object {
		return object{"shard": "x", "token": token, "node": node, "incarnation": incarnation, "key": "k", "value": "aGVsbG8="}
	}
	call("meta/get", object{"shard": "x", "key": "k"}).refused(404, "NOT_FOUND")
	revision := call("meta/put", write("a", a)).ok()["revision"]
	call("meta/put", write("b", b)).refused(409, "STALE_TOKEN")
	equal(t, call("meta/get", object{"shard": "x", "key": "k"}).ok(), object{"value": "aGVsbG8=", "revision": revision})

	// Once it is released, every call that takes the token refuses it, even before the next grant.
	release := object{"shard": "x", "token": token, "node": "a", "incarnation": a}
	call("lease/release", release).ok()
	call("lease/release", release).refused(409, "STALE_TOKEN")
	call("lease/check", object{"shard": "x", "token": token}).refused(409, "STALE_TOKEN")
	call("meta/put", write("a", a)).refused(409, "STALE_TOKEN")
	equal(t, call("lease/renew", object{"node": "a", "incarnation": a, "leases": leases[:1]}).ok()["stale"], []any{"x"})
	if next := call("lease/acquire", object{"shard": "x", "node": "b", "incarnation": b, "ttl": "2s"}).ok()["token"]; number(next) <= number(token) {
		t.Errorf("token %v came after %v", next, token)
	}

	undated := call("node/register", object{"node": "a"})
	undated.refused(409, "TOO_OLD")
	call("node/heartbeat", object{"node": "a", "incarnation": a}).ok()
	call("node/register", object{"node": "a", "if_none_since": undated.body["revision"]}).ok()
	call("node/heartbeat", object{"node": "a", "incarnation": a}).refused(409, "STALE_INCARNATION")
}

func TestStatusAndRedirectsInJSON(t *testing.T) {
	c := newCluster(t).steady().founded()
	c.settles(c.servers...)
	web := curl{t: t}

	var printed object
	check(t, json.Unmarshal([]byte(c.tenure("cluster", "status", "--json").succeeds().stdout.String()), &printed))
	for _, status := range []object{web.ask(c, "cluster/status", "{}").ok(), web.ask(c, "cluster/status", "").ok(), printed} {
		equal(t, []any{status["cluster_id"], status["config"], status["change"]}, []any{c.status().ClusterId, "1", nil})
		matches(t, fmt.Sprint(status["leader"]), `^s[123]$`)
		for _, m := range c.servers {
			matches(t, fmt.Sprint(status["servers"]), fmt.Sprintf(`\[address:%s [^]]*name:%s [^]]*role:voter`, m.address(), m.name))
		}
	}

	leader, others := c.roles()
	redirect := web.post(others[0], "lease/get", object{"shard": "x"})
	redirect.refused(307, "NOT_LEADER")
	equal(t, redirect.header.Get("Location"), "http://"+leader.httpAddress()+"/v1/lease/get")
	equal(t, redirect.body["leader"], leader.address())

	// Over gRPC the same travels as a detail of the error.
	_, err := others[0].direct().Status(t.Context(), &pb.StatusRequest{})
	refusal := pb.RefusalOf(err)
	equal(t, []any{refusal.GetReason(), refusal.GetLeader()}, []any{pb.Reason_NOT_LEADER, leader.address()})

	// A spare is alive, but is not ready and knows no leader.
	spare := c.spares(1)[0]
	web.post(spare, "lease/get", object{"shard": "x"}).hinted()
	get := func(m *member, path string) int { return must(web.try(m, http.MethodGet, path, "")).status }
	equal(t, []int{get(spare, "/livez"), get(spare, "/readyz"), get(leader, "/readyz")}, []int{200, 503, 200})
}

// These are what grpcurl and a load balancer need.
func TestReflectionAndHealth(t *testing.T) {
	c := newCluster(t).founded()
	for m, want := range map[*member]string{c.servers[0]: "SERVING", c.spares(1)[0]: "NOT_SERVING"} {
		health := grpc_health_v1.NewHealthClient(m.dial(nil))
		eventually(t, m.name+" to be "+want, func() bool {
			response, _ := health.Check(t.Context(), &grpc_health_v1.HealthCheckRequest{})
			return response.GetStatus().String() == want
		})
	}
	stream := must(reflection.NewServerReflectionClient(c.servers[0].dial(nil)).ServerReflectionInfo(t.Context()))
	check(t, stream.Send(&reflection.ServerReflectionRequest{
		MessageRequest: &reflection.ServerReflectionRequest_FileContainingSymbol{FileContainingSymbol: "tenure.v1.LeaseService.Acquire"},
	}))
	response, err := stream.Recv()
	check(t, err)
	if response.GetFileDescriptorResponse() == nil {
		t.Fatalf("reflection does not know Acquire: %v", response)
	}
}

// The server's own timeout ends the reading in the same way, after ten seconds.
func TestACallWhoseBodyHasNotAllComeIsNotRefusedAsInvalid(t *testing.T) {
	address := newCluster(t).founded().servers[0].httpAddress()
	conn := must(net.Dial("tcp", address)).(*net.TCPConn)
	defer conn.Close()
	must(fmt.Fprintf(conn, "POST /v1/lease/get HTTP/1.1\r\nHost: %s\r\nContent-Length: 14\r\n\r\n{", address))
	check(t, conn.CloseWrite())
	check(t, conn.SetReadDeadline(time.Now().Add(patience)))
	equal(t, string(must(io.ReadAll(conn))), "")
}

func TestBadRequestsAreRefusedAndLeaveNoTrace(t *testing.T) {
	c := newCluster(t).steady().founded()
	web := curl{t: t}
	n := web.ask(c, "node/register", object{"node": "n"}).ok()["incarnation"]
	acquire := func(shard string, ttl any) object {
		return object{"shard": shard, "node": "n", "incarnation": n, "ttl": ttl}
	}
	token := web.ask(c, "lease/acquire", acquire("x", "60s")).ok()["token"]
	put := func(key string, valueBytes int) object {
		return object{"shard": "x", "token": token, "node": "n", "incarnation": n, "key": key,
			"value": base64.StdEncoding.EncodeToString(make([]byte, valueBytes))}
	}
	for call, requests := range map[string][]any{
		"node/register": {object{}, object{"node": "a b"}, object{"node": "a\x00"}, object{"node": strings.Repeat("n", 256)}},
		"node/stand":    {object{"node": "n", "incarnation": n, "candidacies": []object{{"shard": "no good"}}}},
		"lease/acquire": {acquire("", "10s"), acquire("y", nil), acquire("y", "0.499s"), acquire("y", "61s"), acquire("y", "-5s"), acquire("y", "soon")},
		"lease/get":     {"{", "[]", `{"shard": 7}`, "{\"shard\": \"\xff\"}", strings.Repeat("[", 100_000)},
		"meta/put":      {put("", 1), put(strings.Repeat("k", pb.MaxKeyBytes+1), 1), put("k", pb.MaxValueBytes+1)},
	} {
		for _, request := range requests {
			web.ask(c, call, request).refused(400, "INVALID")
		}
	}
	web.ask(c, "lease/steal", "{}").refused(404, "NOT_FOUND")

	// Over gRPC: bytes that are no message, and a message that is too large.
	leader, _ := c.roles()
	for _, raw := range [][]byte{{0xff, 0xff, 0xff}, make([]byte, pb.MaxMessageBytes+1)} {
		request := new(pb.PutRequest)
		request.ProtoReflect().SetUnknown(raw)
		if _, err := pb.NewMetaServiceClient(leader.dial(nil)).Put(t.Context(), request); err == nil {
			t.Errorf("%d bytes of nonsense were accepted", len(raw))
		}
	}
	equal(t, len(web.ask(c, "lease/list", "{}").ok()["leases"].([]any)), 1)
	equal(t, len(web.ask(c, "node/list", "{}").ok()["nodes"].([]any)), 1)
	equal(t, web.ask(c, "meta/list", object{"shard": "x"}).ok(), object{})

	// The largest that is allowed goes through, and every server can replay its log.
	largest := put(strings.Repeat("k", pb.MaxKeyBytes), pb.MaxValueBytes)
	web.ask(c, "meta/put", largest).ok()
	for _, m := range c.servers {
		m.kill()
	}
	for _, m := range c.servers {
		m.start()
	}
	if web.ask(c, "meta/get", object{"shard": "x", "key": largest["key"]}).ok()["value"] != largest["value"] {
		t.Error("the largest value came back changed")
	}
}
