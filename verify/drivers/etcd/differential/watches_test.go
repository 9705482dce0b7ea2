package differential

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
)

// watches are the same on both systems: many on one gRPC stream, and one of everything over JSON.
type watches struct {
	*pair
	want, got *watcher
	live      map[int64]bool // By id.
}

// A watcher gathers what one system tells its watches.
type watcher struct {
	stream pb.Watch_WatchClient
	// notices are the answers to creating and cancelling.
	notices chan string

	mu sync.Mutex
	// events has, for each watch, the text of each revision's events. One that came in two answers has two.
	events map[int64][]string
}

// overJSON is in place of an id.
const overJSON = -2

func (p *pair) startWatching() *watches {
	return &watches{pair: p, want: p.newWatcher(p.etcd), got: p.newWatcher(p.tenure), live: map[int64]bool{}}
}

func (p *pair) newWatcher(s *system) *watcher {
	at := pick(&p.generator, s.endpoints...)
	stream, err := pb.NewWatchClient(at.conn).Watch(p.Context())
	must(p.T, err)
	w := &watcher{stream: stream, notices: make(chan string, 1), events: map[int64][]string{}}
	go func() {
		for news, err := stream.Recv(); err == nil; news, err = stream.Recv() {
			var fields map[string]any
			if _ = json.Unmarshal(asJSON(news), &fields); len(news.Events) > 0 { // It is JSON.
				w.record(news.WatchId, fields)
			} else {
				if scrub(fields); news.Canceled && !news.Created { // Tenure's has how far that server's watches have got, which may be behind.
					delete(fields, "header")
				}
				w.notices <- canonical(fields)
			}
		}
	}()

	everything := &pb.WatchCreateRequest{Key: []byte{0}, RangeEnd: []byte{0}, PrevKv: true, StartRevision: 2}
	response := at.post(p.Context(), p.T, "watch", &pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: everything}})
	go func() {
		defer response.Body.Close()
		for lines := json.NewDecoder(response.Body); ; {
			var line struct{ Result map[string]any }
			if lines.Decode(&line) != nil {
				return
			}
			w.record(overJSON, line.Result)
		}
	}()
	return w
}

func (w *watcher) record(id int64, news map[string]any) {
	w.mu.Lock()
	defer w.mu.Unlock()
	events, _ := news["events"].([]any)
	var revision any
	for _, event := range events {
		if at := event.(map[string]any)["kv"].(map[string]any)["mod_revision"]; at != revision {
			revision, w.events[id] = at, append(w.events[id], "")
		}
		w.events[id][len(w.events[id])-1] += canonical(event)
	}
}

func (w *watcher) of(id int64) []string {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.events[id])
}

func (w *watcher) forget(id int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.events, id)
}

// ask sends a request to both, and returns the notice with which both answered.
func (w *watches) ask(request *pb.WatchRequest) (notice struct {
	WatchID  int64 `json:"watch_id,string"`
	Canceled bool
}) {
	var texts []string
	for _, watcher := range []*watcher{w.want, w.got} {
		must(w.T, watcher.stream.Send(request))
		select {
		case text := <-watcher.notices:
			texts = append(texts, text)
		case <-time.After(patience):
			texts = append(texts, "nothing")
		}
	}
	if texts[0] != texts[1] {
		w.Fatalf("at revision %d, %v\netcd:   %s\nTenure: %s", w.revision, request, texts[0], texts[1])
	}
	must(w.T, json.Unmarshal([]byte(texts[0]), &notice))
	return notice
}

func (w *watches) create(request *pb.WatchCreateRequest) {
	if notice := w.ask(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CreateRequest{CreateRequest: request}}); !notice.Canceled {
		w.live[notice.WatchID] = true
	}
}

// cancel cuts a watch off at a moment that the two need not share, so one may have been told more.
func (w *watches) cancel(id int64) {
	if !w.live[id] {
		return
	}
	w.ask(&pb.WatchRequest{RequestUnion: &pb.WatchRequest_CancelRequest{CancelRequest: &pb.WatchCancelRequest{WatchId: id}}})
	want, got := w.want.of(id), w.got.of(id)
	if both := min(len(want), len(got)); !slices.Equal(want[:both], got[:both]) {
		w.Fatal(firstDifference(id, want, got))
	}
	delete(w.live, id)
	w.want.forget(id)
	w.got.forget(id)
}

// awaitExpiry lets a lease with two keys run out in both.
func (w *watches) awaitExpiry() {
	const lease = 99
	w.call(&pb.LeaseGrantRequest{ID: lease, TTL: 3})
	w.call(&pb.TxnRequest{Success: []*pb.RequestOp{
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("b"), Lease: lease}}},
		{Request: &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: []byte("a"), Lease: lease}}},
	}})
	for _, s := range []*system{w.etcd, w.tenure} {
		if !eventually(func() bool { return s.endpoints[0].grpc(w.T, &pb.RangeRequest{Key: []byte("a")}).revision > w.revision }) {
			w.Fatal("a lease did not expire")
		}
	}
}

// compare requires that every watch has been told the same, and returns how many revisions that was in all.
func (w *watches) compare() (told int) {
	time.Sleep(time.Second) // Or both might still lack the same last events.
	for _, id := range append(slices.Sorted(maps.Keys(w.live)), overJSON) {
		if !eventually(func() bool { return slices.Equal(w.want.of(id), w.got.of(id)) }) {
			w.Fatal(firstDifference(id, w.want.of(id), w.got.of(id)))
		}
		told += len(w.want.of(id))
	}
	if n := int64(len(w.want.of(overJSON))); n != w.revision-1 {
		w.Fatalf("the watch of everything saw %d revisions of %d", n, w.revision-1)
	}
	return told
}

func eventually(happened func() bool) bool {
	for began := time.Now(); time.Since(began) < patience; time.Sleep(20 * time.Millisecond) {
		if happened() {
			return true
		}
	}
	return false
}

func firstDifference(id int64, want, got []string) string {
	want, got = append(want, "etcd has no more"), append(got, "Tenure has no more")
	i := 0
	for want[i] == got[i] {
		i++
	}
	return fmt.Sprintf("watch %d, after %d revisions\netcd:   %.2000s\nTenure: %.2000s", id, i, want[i], got[i])
}
