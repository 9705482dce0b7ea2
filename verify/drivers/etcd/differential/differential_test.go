// Package differential sends the same random requests to a real etcd and to three Tenure servers, one at a time, and
// requires the same answers, the same errors and the same events. A seed decides every request:
//
//	go test -C verify/drivers/etcd ./differential -seeds 200
//	go test -C verify/drivers/etcd ./differential -first 17 -seeds 1
//
// Revisions are compared as numbers. What may differ is in [scrub] and [pair.call], and the generator says what it avoids.
package differential

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

var (
	first    = flag.Uint64("first", 1, "the first seed")
	seeds    = flag.Uint64("seeds", 4, "how many seeds, each with new servers")
	requests = flag.Int("requests", 1500, "for each seed")
)

func TestTenureAnswersAsEtcdDoes(t *testing.T) {
	if testing.Short() {
		t.Skip("make compat runs it")
	}
	program := buildTenure(t)
	for seed := *first; seed < *first+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			p := &pair{T: t, etcd: startEtcd(t), tenure: startTenure(t, program), seen: map[string]int{}}
			p.generator = generator{Rand: rand.New(rand.NewPCG(seed, 0)), revision: 1}
			p.run()
		})
	}
}

// A pair is the two systems, which have had the same requests.
type pair struct {
	*testing.T
	generator
	etcd, tenure *system
	// seen counts the outcomes, to show that the requests reach them.
	seen map[string]int
}

func (p *pair) run() {
	watches := p.startWatching()
	for range *requests {
		switch n := p.IntN(100); {
		case n < 3:
			watches.create(p.watch())
		case n < 4:
			watches.cancel(p.Int64N(40))
		default:
			p.call(p.request())
		}
	}
	watches.awaitExpiry()
	p.call(&pb.RangeRequest{Key: []byte{0}, RangeEnd: []byte{0}})
	p.seen["events"] = watches.compare()
	p.Log(p.seen)
}

// call sends a request to etcd and to any of Tenure's servers, a fifth of the time as JSON.
func (p *pair) call(request proto.Message) {
	send, server := (*endpoint).grpc, p.IntN(len(p.tenure.endpoints))
	if p.IntN(5) == 0 {
		send = (*endpoint).json
	}
	want, got := send(p.etcd.endpoints[0], p.T, request), send(p.tenure.endpoints[server], p.T, request)
	switch {
	case got.text == want.text:
		p.seen[want.kind()]++
	case p.readsThePast(request) && got.refusal == status.Convert(rpctypes.ErrGRPCCompacted).Message():
		p.seen["Tenure keeps no old revisions"]++
	default:
		p.Fatalf("at revision %d, %T %.2000s\netcd:   %.2000s\nTenure: %.2000s", p.revision, request, fmt.Sprint(request), want.text, got.text)
	}
	p.revision = max(p.revision, want.revision)
}

func (p *pair) readsThePast(request proto.Message) bool {
	r, ok := request.(*pb.RangeRequest)
	return ok && 0 < r.Revision && r.Revision < p.revision
}

// scrub takes out of an answer, in its JSON form, what two etcds, or two of its releases, would not agree on either.
func scrub(value any) {
	switch v := value.(type) {
	case []any:
		for _, element := range v {
			scrub(element)
		}
	case map[string]any:
		for _, name := range []string{"cluster_id", "member_id", "raft_term"} {
			if _, has := v[name]; has {
				v[name] = "some"
			}
		}
		if v["error"] == v["message"] { // Before 3.6 a refusal had its message twice.
			delete(v, "error")
		}
		kvs, _ := v["kvs"].([]any)
		for _, kv := range kvs {
			if fields := kv.(map[string]any); fields["value"] == nil { // Since 3.7, keys_only may leave out the lease too.
				delete(fields, "lease")
			}
		}
		if _, counting := v["grantedTTL"]; counting {
			v["TTL"] = secondsLeft(v["TTL"], v["grantedTTL"])
		}
		for _, unordered := range []string{"keys", "leases"} {
			list, _ := v[unordered].([]any)
			slices.SortFunc(list, func(a, b any) int { return strings.Compare(fmt.Sprint(a), fmt.Sprint(b)) })
		}
		for _, field := range v {
			scrub(field)
		}
	}
}

// secondsLeft is the same for any time that a lease could have left within a seed.
func secondsLeft(left, granted any) any {
	const longestSeed = 300
	if spent := number(granted) - number(left); 0 <= spent && spent < longestSeed {
		return "most"
	}
	return left
}
