package api

import (
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net/url"
	"slices"
	"testing"
	"time"

	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/reflect/protoreflect"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/certs"
)

func proofOf(role, name string, lifetime time.Duration) credentials.AuthInfo {
	cert := &x509.Certificate{Subject: pkix.Name{CommonName: name, OrganizationalUnit: []string{role}}, NotAfter: time.Now().Add(lifetime)}
	if certs.Role(role).TakesPrefixes() {
		all, _ := url.Parse(certs.AllShardsURI) // It is a constant.
		cert.URIs = []*url.URL{all}
	}
	return credentials.TLSInfo{State: tls.ConnectionState{HandshakeComplete: true, PeerCertificates: []*x509.Certificate{cert}}}
}

// everyCall has each request of the contract, in the name of node n.
func everyCall() (calls []*pb.Call) {
	requests := new(pb.Call).ProtoReflect().Descriptor().Oneofs().ByName("request").Fields()
	for i := range requests.Len() {
		call := &pb.Call{}
		request := call.ProtoReflect().Mutable(requests.Get(i)).Message()
		if node := request.Descriptor().Fields().ByName("node"); node != nil {
			request.Set(node, protoreflect.ValueOfString("n"))
		}
		calls = append(calls, call)
	}
	return calls
}

// Load may turn any answer into a refusal. It must never let in a call that would have been forbidden, whichever
// shortcuts it brings with it. Who may make which call is tested in packages certs and e2e.
func TestLoadGivesNobodyMoreRights(t *testing.T) {
	callers := []certs.Caller{{Role: certs.Node, Name: "n"}, {Role: certs.Node, Name: "other"}, {Role: certs.Reader, Name: "n"}, {Role: certs.Operator, Name: "n"}}
	for _, queued := range []int{0, 1000, 1 << 17} {
		t.Run(fmt.Sprint(queued), func(t *testing.T) {
			r := newRig(t)
			release := r.hold()
			r.flood(queued)
			r.Certs = &certs.Store{}
			// Each call comes on a session of its own, and again among all the others.
			type attempt struct {
				caller certs.Caller
				calls  []*pb.Call
				line   *line
			}
			var attempts []attempt
			for _, caller := range callers {
				for _, calls := range append(slices.Collect(slices.Chunk(everyCall(), 1)), everyCall()) {
					l := r.connect(string(caller.Role), caller.Name)
					l.send(calls...)
					attempts = append(attempts, attempt{caller, calls, l})
				}
			}
			release()
			r.host.Ring()
			for _, a := range attempts {
				for i, answer := range a.line.answers(len(a.calls)) {
					// A spare that is given a call refuses it too, but for other reasons.
					reason, allowed := answer.GetRefusal().GetReason(), a.caller.May(a.calls[i]) == nil
					if reason != pb.Reason_OVERLOADED && allowed == (reason == pb.Reason_FORBIDDEN) {
						t.Errorf("%v sends %v, and is answered with %v", a.caller, a.calls[i], answer)
					}
				}
			}
		})
	}
}

// flood queues about so much weight in each class, from callers who never read the answers.
func (r *rig) flood(weight int) {
	for _, call := range []*pb.Call{
		pb.CallOf(&pb.HeartbeatRequest{Node: "flood", Tokens: make([]uint64, 128*100)}),
		pb.CallOf(&pb.AcceptRequest{Node: "flood", Shards: make([]string, 4*100)}),
		pb.CallOf(&pb.PutRequest{Node: "flood", Value: make([]byte, 60<<10)}),
	} {
		for sent := 0; sent < weight; sent += call.Kind().Weight {
			r.connect("node", "flood").send(call)
		}
	}
}
