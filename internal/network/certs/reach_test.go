package certs

import (
	"fmt"
	"net/url"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/reflect/protoreflect"

	pb "tenure/api/tenure/v1"
)

func member(prefixes ...string) Caller {
	return Caller{Role: Node, Name: "kv/1", Certificate: &pb.Certificate{Prefixes: prefixes}}
}

// fill sets every text of a message, at any depth, to kv/1. The one that is called odd is billing/1 instead, after a kv/1 if it is in a list.
func fill(m protoreflect.Message, odd protoreflect.FullName) (texts []protoreflect.FullName) {
	for i := range m.Descriptor().Fields().Len() {
		field, text := m.Descriptor().Fields().Get(i), protoreflect.ValueOfString("kv/1")
		switch {
		case field.Message() != nil && field.IsList():
			fill(m.Mutable(field).List().AppendMutable().Message(), "")
			texts = append(texts, fill(m.Mutable(field).List().AppendMutable().Message(), odd)...)
		case field.Message() != nil:
			texts = append(texts, fill(m.Mutable(field).Message(), odd)...)
		case field.Kind() == protoreflect.StringKind:
			texts = append(texts, field.FullName())
			set := func(v protoreflect.Value) { m.Set(field, v) }
			if field.IsList() {
				set = m.Mutable(field).List().Append
			}
			set(text)
			if field.FullName() == odd {
				set(protoreflect.ValueOfString("billing/1"))
			}
		}
	}
	return texts
}

// Any text of any call is taken for a shard's name unless it is listed here, so a new call or field fails until it has been fenced.
func TestNoCallReachesOutsideItsPrefixes(t *testing.T) {
	namesNoShard := func(field protoreflect.FullName) bool {
		return slices.Contains([]protoreflect.Name{"node", "members", "address", "peer_address", "zone", "prefer_zone", "key", "after"}, field.Name()) ||
			field == "tenure.v1.ListMetaRequest.prefix" || field == "tenure.v1.ListNodesRequest.prefix" ||
			field == "tenure.v1.Stop.nodes" // The leader fences these: see TestNoMethodOnAnyPortReachesOrRevealsAnotherTeam.
	}
	caller := member("kv/", "web/")
	requests := new(pb.Call).ProtoReflect().Descriptor().Oneofs().ByName("request").Fields()
	for i := range requests.Len() {
		request, own := requests.Get(i), new(pb.Call)
		shards := slices.DeleteFunc(fill(own.ProtoReflect().Mutable(request).Message(), ""), namesNoShard)
		refusal := caller.Authorize(own)
		if (refusal != nil) != (own.Kind().By == pb.ByOperator) {
			t.Errorf("%s within the prefixes is refused with %v", request.Name(), refusal)
		}
		if refusal == nil && len(shards) == 0 && own.Within().All() && own.GetHistory() == nil {
			t.Errorf("%s names no shard, and the leader is not told the prefixes", request.Name())
		}
		for _, field := range shards {
			call := new(pb.Call)
			fill(call.ProtoReflect().Mutable(request).Message(), field)
			if refusal := caller.Authorize(call); refusal.GetReason() != pb.Reason_FORBIDDEN {
				t.Errorf("%s with another team's shard in %s is refused with %v", request.Name(), field, refusal)
			}
		}
	}
}

func TestAListIsNarrowedOnlyIfItNamesNoPrefix(t *testing.T) {
	for asked, want := range map[string]string{
		"kv/": "kv/", "kv/7": "kv/7",
		"k":   `FORBIDDEN: the prefix "k" is outside the prefixes of node kv/1, whose certificate is for shards that start with kv/ or web/`,
		"":    "FORBIDDEN: the certificate of node kv/1 is for shards that start with kv/ or web/; list or watch one of those prefixes at a time",
		"kv2": `FORBIDDEN: the prefix "kv2" is outside the prefixes of node kv/1, whose certificate is for shards that start with kv/ or web/`,
	} {
		got, refusal := member("kv/", "web/").Narrow(asked)
		if refusal != nil {
			got = fmt.Sprintf("%v: %s", refusal.Reason, refusal.Message)
		}
		if got != want {
			t.Errorf("asking for %q gives %q", asked, got)
		}
	}
	if got, refusal := member("kv/").Narrow(""); got != "kv/" || refusal != nil {
		t.Errorf("asking for no prefix gives %q, %v", got, refusal)
	}
}

func TestPrefixesComeOutOfACertificateAsTheyWentIn(t *testing.T) {
	prefixes := []string{"%2F", "/", "a?b#c", "kv/", "kv//../x", "é"}
	store := must(Load(issue(t, must(NewAuthority(t.TempDir())), Request{Role: Reader, Name: "r", Prefixes: prefixes})))
	if got := store.Owner().Prefixes(); !slices.Equal(got, pb.Prefixes{"%2F", "/", "a?b#c", "kv/", "é"}) {
		t.Errorf("the certificate is for %v", got)
	}
}

func TestAMistypedPrefixNeverMakesACertificateForAllShards(t *testing.T) {
	for uri, want := range map[string]string{
		"tenure://prefixes/kv/": "not of the form", "tenure:prefix/kv/": "not of the form", "tenure://prefix/kv?/": "not of the form",
		"tenure://prefix/": "empty", "tenure://prefix": "empty", "tenure://prefix/k%20v": "space", "tenure://prefix/kv/*": "not a pattern",
	} {
		if _, err := prefixesIn(Node, []*url.URL{must(url.Parse(uri))}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s gives %v", uri, err)
		}
	}
	if _, err := prefixesIn(Operator, []*url.URL{uriOf("kv/")}); err == nil {
		t.Error("an operator's certificate has a prefix, which nothing would enforce")
	}
	if prefixes, err := prefixesIn(Node, []*url.URL{must(url.Parse("spiffe://example/db"))}); err != nil || !prefixes.All() {
		t.Errorf("another system's URI gives %v, %v", prefixes, err)
	}
}

func BenchmarkAuthorize(b *testing.B) {
	for name, call := range map[string]*pb.Call{
		"heartbeat":  pb.CallOf(&pb.HeartbeatRequest{Node: "kv/1"}),
		"put":        pb.CallOf(&pb.PutRequest{Node: "kv/1", Shard: "kv/1234567"}),
		"accept4096": pb.CallOf(&pb.AcceptRequest{Node: "kv/1", Shards: slices.Repeat([]string{"kv/1234567"}, pb.MaxShards)}),
	} {
		for checks, check := range map[string]func(*pb.Call) *pb.Refusal{"role": member().May, "all": member().Authorize, "prefix": member("kv/").Authorize} {
			b.Run(name+"/"+checks, func(b *testing.B) {
				for b.Loop() {
					if refusal := check(call); refusal != nil {
						b.Fatal(refusal)
					}
				}
			})
		}
	}
}

func TestAProbeIsNotRefusedAndReadsNoOtherTeamsShard(t *testing.T) {
	for prefix, reads := range map[string]string{"kv/": "kv/", "tenure": pb.ProbeShard} {
		probe := &pb.GetLeaseRequest{Shard: pb.ProbeShard}
		if refusal := member(prefix).confine(pb.CallOf(probe)); refusal != nil || probe.Shard != reads {
			t.Errorf("with the prefix %s, a probe reads %s: %v", prefix, probe.Shard, refusal)
		}
	}
}
