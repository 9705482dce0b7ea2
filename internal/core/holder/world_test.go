package holder

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
)

// A world is one Node and some make-believe servers, s1 to s9, whose names are their addresses. A
// server that is up opens sessions and answers registrations, heartbeats and probes at once. Other
// calls wait for the test to answer them.
type world struct {
	node  *Node
	now   mono.Instant
	wake  mono.Instant
	began mono.Instant // Times are shown from here.

	config *pb.Configuration
	leader string
	term   uint64
	states map[string]string // By server. Any other than those below means up.
	source []string
	live   map[uint64]string // The shard of each token that has been granted, and not released or made stale.
	missed []uint64          // The servers that the others have not heard from.

	revoked bool // Heartbeats keep nothing.

	credit *pb.Credit // In every delivery.

	crowded map[string]bool // By server.

	showsBeats bool

	links []*link
	dials []dialed
	log   strings.Builder
	tap   func(*Effects)
}

const (
	silent   = "silent"   // Packets vanish.
	mute     = "mute"     // It accepts connections, and says nothing.
	down     = "down"     // Connections are refused.
	holding  = "holding"  // It accepts connections and calls, and answers later.
	choked   = "choked"   // Its lane for reads and writes is stuck, so it holds probes too.
	noQuorum = "noquorum" // It refuses every call.
	idle     = "idle"     // It is not serving.
	foreign  = "foreign"  // It belongs to another cluster.
	outdated = "outdated" // It believes that it is alone in configuration 1.
)

type link struct {
	Dial
	dialed  mono.Instant
	reached bool
	view    string // The last sent, in brief.
	pending []*pb.Call
}

type dialed struct {
	at      mono.Instant
	address string
}

func newWorld(seed uint64, cfg Config) (*world, error) {
	w := &world{now: mono.Instant(time.Hour), leader: "s1", term: 1, states: map[string]string{}, live: map[uint64]string{}}
	w.began, w.wake = w.now, w.now
	w.configure(1, "s1", "s2", "s3")
	cfg.Name = "n1"
	var err error
	w.node, err = New(w.now, cfg, rand.New(rand.NewPCG(seed, 0)))
	return w, err
}

func serverID(name string) uint64 {
	id, _ := strconv.ParseUint(strings.TrimPrefix(name, "s"), 10, 64)
	return id
}

// configure takes names, with + before a learner that is joining and - before a voter that is leaving.
func (w *world) configure(number uint64, servers ...string) {
	w.config = &pb.Configuration{ClusterId: "ours", Number: number}
	for _, s := range servers {
		name := strings.TrimLeft(s, "+-")
		server := &pb.Server{Name: name, Address: name, Id: serverID(name), Role: pb.Voter, Joining: s[0] == '+', Leaving: s[0] == '-'}
		if server.Joining {
			server.Role = pb.Learner
		}
		w.config.Servers = append(w.config.Servers, server)
	}
}

func (w *world) elect(leader string) { w.leader, w.term = leader, w.term+1 }

func (w *world) say(format string, args ...any) {
	fmt.Fprintf(&w.log, "%7s %s\n", w.show(w.now), fmt.Sprintf(format, args...))
}

func (w *world) show(t mono.Instant) string { return fmt.Sprintf("%.3f", t.Sub(w.began).Seconds()) }

// advance lets time pass, waking the Node only when it has asked to be.
func (w *world) advance(d time.Duration) {
	end := w.now.Add(d)
	for w.quiesce(); w.now < end; w.quiesce() {
		next := min(end, w.wake)
		for _, l := range w.links {
			if l.view == "" && w.states[l.Address] == silent {
				next = min(next, l.dialed.Add(time.Second))
			}
		}
		if next <= w.now {
			panic("the node asked to be woken in the past")
		}
		w.now = next
	}
}

// quiesce lets the Node and the servers talk until neither has more to say.
func (w *world) quiesce() {
	for busy := true; busy; {
		busy = w.apply(w.node.Flush(w.now))
		for _, l := range slices.Clone(w.links) {
			busy = w.serve(l) || busy
		}
	}
}

func (w *world) apply(out *Effects) (busy bool) {
	w.wake = out.Wake
	if w.tap != nil {
		w.tap(out)
	}
	for _, op := range out.Finished {
		w.sayFinished(op)
	}
	for _, e := range out.Leases {
		w.sayEvent(e)
	}
	for _, err := range out.Troubles {
		w.say("trouble: %v", err)
	}
	for _, id := range out.Hangups {
		if i := slices.IndexFunc(w.links, func(l *link) bool { return l.Session == id }); i >= 0 {
			w.say("hang up %s", w.links[i].Address)
			w.links = slices.Delete(w.links, i, i+1)
		}
	}
	for _, dial := range out.Dials {
		w.say("dial %s", dial.Address)
		w.links = append(w.links, &link{Dial: dial, dialed: w.now})
		w.dials = append(w.dials, dialed{w.now, dial.Address})
	}
	for _, send := range out.Sends {
		w.receive(send)
	}
	if len(out.Canvass) > 0 {
		w.say("position wanted for %v", out.Canvass)
	}
	for _, shard := range out.Canvass {
		if w.node.ForVacancy(shard) {
			w.say("%s is vacant", shard)
		}
	}
	if out.Save != nil {
		w.say("save configuration %d", out.Save.Number)
	}
	if out.Discover {
		if w.source != nil {
			w.say("discover: %v", w.source)
		}
		w.node.Discovered(w.now, w.source)
	}
	return out.Discover
}

func (w *world) sayEvent(e LeaseEvent) {
	switch permits := e.Change == Granted || e.Change == Renewed || e.Change == Resumed; {
	case e.Shared && (e.Change == Kept || e.Change == Renewed) && !w.showsBeats:
	case e.Change == Kept:
		w.say("kept until %s", w.show(e.Deadline))
	case permits && e.Shared && w.showsBeats:
		w.say("%s#%d %v until %s, shared", e.Shard, e.Token, e.Change, w.show(e.Deadline))
	case permits:
		w.say("%s#%d %v until %s", e.Shard, e.Token, e.Change, w.show(e.Deadline))
	default:
		w.say("%s#%d %v", e.Shard, e.Token, e.Change)
	}
}

func (w *world) sayFinished(op *Op) {
	what := fmt.Sprintf("caller: token %d", op.Token)
	outcome := "ok"
	if op.Call != nil {
		what = describe(op.Call)
	} else if op.Token == 0 {
		what = "caller"
	}
	if op.Err != nil {
		outcome = strings.TrimSuffix(op.Err.Error(), ": ")
	}
	if op.Err != nil && op.Uncertain() {
		outcome += " (may have taken effect)"
	}
	if late := op.Ended > op.Due; what == "heartbeat" || op.Call.GetHeartbeat() != nil && op.Err == nil && !late {
		return
	} else if late {
		outcome += ", due at " + w.show(op.Due)
	}
	w.say("%s: %s", what, outcome)
}

func (w *world) receive(send Send) {
	l := w.links[slices.IndexFunc(w.links, func(l *link) bool { return l.Session == send.Session })]
	l.pending = append(l.pending, send.Calls.Calls...)
	var calls []string
	for _, call := range send.Calls.Calls {
		if d := describe(call); (d != "heartbeat" || w.showsBeats) && d != "probe" {
			if w.showsBeats && call.GetHeartbeat().GetLate() {
				d += " late"
			}
			calls = append(calls, d)
		}
	}
	if len(calls) > 0 {
		w.say("-> %s: %s", l.Address, strings.Join(calls, "; "))
	}
}

func describe(call *pb.Call) string {
	switch r := call.Request.(type) {
	case *pb.Call_Register:
		return "register"
	case *pb.Call_GetLease:
		return "probe"
	case *pb.Call_Heartbeat:
		if all := r.Heartbeat.Complete; all != nil {
			return fmt.Sprintf("list %v as all from %d to %d", r.Heartbeat.Tokens, all.First, int64(all.Last))
		}
		if len(r.Heartbeat.Tokens) == 0 {
			return "heartbeat"
		}
		return fmt.Sprint("renew ", r.Heartbeat.Tokens)
	case *pb.Call_Acquire:
		return fmt.Sprintf("acquire %s id=%d", r.Acquire.Shard, r.Acquire.RequestId)
	case *pb.Call_Accept:
		if offer := r.Accept.Offer; offer != nil {
			readings, _ := offer.AppendReadings(nil)
			return fmt.Sprintf("offer %v %v for roster %d id=%d", offer.Kind, readings, offer.Roster, r.Accept.RequestId)
		}
		return fmt.Sprintf("accept %s id=%d", strings.Join(r.Accept.Shards, ","), r.Accept.RequestId)
	case *pb.Call_Release:
		return fmt.Sprintf("release %s#%d", r.Release.Shard, r.Release.Token)
	case *pb.Call_ReleaseMany:
		return fmt.Sprint("releases ", r.ReleaseMany.Shards, r.ReleaseMany.Tokens)
	case *pb.Call_Deregister:
		return "deregister"
	case *pb.Call_Put:
		return fmt.Sprintf("put %s id=%d settled_below=%d", r.Put.Key, r.Put.RequestId, r.Put.SettledBelow)
	case *pb.Call_GetMeta:
		return "get " + r.GetMeta.Key
	case *pb.Call_Stand:
		if r.Stand.WithdrawAll {
			return fmt.Sprintf("stand for nothing id=%d", r.Stand.RequestId)
		}
		if digest := r.Stand.AsBefore; digest != nil {
			return fmt.Sprintf("stand as before for %d, sum %x id=%d", digest.Count, digest.Sum, r.Stand.RequestId)
		}
		if len(r.Stand.Restarted) > 0 {
			return fmt.Sprint("restarted ", r.Stand.Restarted)
		}
		var shards []string
		for _, c := range r.Stand.Candidacies {
			shards = append(shards, c.Shard)
		}
		return fmt.Sprintf("stand for %v not %v id=%d", shards, r.Stand.Withdrawn, r.Stand.RequestId)
	}
	text := "bid"
	for _, bid := range call.GetBid().GetBids() {
		text += " " + bid.Shard
		if bid.Unread {
			text += "=unread"
		} else if bid.Decline {
			text += "=declined"
		} else if bid.Epoch != nil {
			text += fmt.Sprintf("=%d/%d", *bid.Epoch, bid.Position)
		} else {
			text += fmt.Sprint("=", bid.Position)
		}
		if bid.Unsure != 0 {
			text += fmt.Sprint("+", bid.Unsure)
		}
		if bid.CanvassedAt != 0 {
			text += fmt.Sprint("@", bid.CanvassedAt)
		}
	}
	return text
}

// serve does what a server would do next on a link, and reports whether there was anything.
func (w *world) serve(l *link) bool {
	state := w.states[l.Address]
	if state == down || state == silent && l.view == "" && w.now >= l.dialed.Add(time.Second) {
		w.links = slices.DeleteFunc(w.links, func(o *link) bool { return o == l })
		w.node.Broke(w.now, l.Session, errors.New(state))
		return true
	}
	if state == mute && !l.reached {
		l.reached = true
		w.node.Reached(w.now, l.Session)
		return true
	}
	if state == silent || state == mute {
		return false
	}
	d := &pb.Delivery{Credit: w.credit, Crowded: w.crowded[l.Address]}
	view := w.view(l.Address)
	if brief := fmt.Sprint(view.Configuration.Number, view.Term, view.Serving, view.Silent); brief != l.view {
		w.node.Reached(w.now, l.Session)
		d.View = view
		l.view = brief
	}
	l.pending = slices.DeleteFunc(l.pending, func(call *pb.Call) bool {
		answer := w.reflex(state, view, call)
		if answer != nil {
			answer.Id = call.Id
			d.Answers = append(d.Answers, answer)
		}
		return answer != nil
	})
	if d.View == nil && d.Answers == nil {
		return false
	}
	w.node.Delivered(w.now, l.Session, d)
	return true
}

func (w *world) view(server string) *pb.View {
	view := &pb.View{Configuration: w.config, Server: serverID(server), Leader: serverID(w.leader), Term: w.term}
	view.Serving = w.config.Server(view.Server) != nil && w.states[server] != idle
	view.Silent = w.missed
	switch self := []*pb.Server{{Id: view.Server, Address: server, Role: pb.Voter}}; w.states[server] {
	case foreign:
		view.Configuration = &pb.Configuration{ClusterId: "theirs", Number: 99, Servers: self}
		view.Serving = true
	case outdated:
		view.Configuration = &pb.Configuration{ClusterId: "ours", Number: 1, Servers: self}
		view.Serving = true
	}
	return view
}

func (w *world) reflex(state string, view *pb.View, call *pb.Call) *pb.Answer {
	switch {
	case state == holding, state == choked && call.GetGetLease() != nil:
	case state == noQuorum:
		return pb.Refuse(pb.Reason_NO_QUORUM, "").After(time.Second).Answer()
	case !view.Serving:
		return pb.Refuse(pb.Reason_NOT_LEADER, "").Answer()
	case call.GetRegister() != nil:
		return &pb.Answer{Response: &pb.Answer_Register{Register: &pb.RegisterResponse{Incarnation: 1}}}
	case call.GetHeartbeat() != nil:
		return w.heartbeat(call.GetHeartbeat())
	case call.GetGetLease() != nil:
		return &pb.Answer{}
	}
	return nil
}

func (w *world) heartbeat(r *pb.HeartbeatRequest) *pb.Answer {
	response := &pb.HeartbeatResponse{Kept: r.KeepAll && !w.revoked, Stale: slices.DeleteFunc(slices.Clone(r.Tokens), func(t uint64) bool { return w.live[t] != "" })}
	for _, token := range slices.Sorted(maps.Keys(w.live)) {
		response.TokenSum += token
		if r.Complete != nil && r.Complete.Has(token) && !slices.Contains(r.Tokens, token) {
			response.Orphans = append(response.Orphans, &pb.HeartbeatResponse_Orphan{Shard: w.live[token], Token: token})
		}
	}
	return &pb.Answer{Response: &pb.Answer_Heartbeat{Heartbeat: response}}
}

// answer answers the oldest waiting call whose description begins with what, at any server if "". A heartbeat's
// answer may be left nil.
func (w *world) answer(server, what string, answer *pb.Answer) bool {
	for _, l := range w.links {
		i := slices.IndexFunc(l.pending, func(call *pb.Call) bool { return strings.HasPrefix(describe(call), what) })
		if i >= 0 && (server == "" || server == l.Address) {
			if answer == nil {
				answer = w.heartbeat(l.pending[i].GetHeartbeat())
			}
			for shard, token := range Won(l.pending[i], answer) {
				w.live[token] = shard
			}
			if r := answer.GetRefusal(); r == nil || r.Reason == pb.Reason_STALE_TOKEN {
				delete(w.live, l.pending[i].GetRelease().GetToken())
				for _, token := range l.pending[i].GetReleaseMany().GetTokens() {
					delete(w.live, token)
				}
			}
			delete(w.live, 0)
			answer.Id = l.pending[i].Id
			l.pending = slices.Delete(l.pending, i, i+1)
			w.node.Delivered(w.now, l.Session, &pb.Delivery{Answers: []*pb.Answer{answer}, Credit: w.credit})
			return true
		}
	}
	return false
}

func grant(token uint64) *pb.Answer {
	return &pb.Answer{Revision: token, Response: &pb.Answer_Acquire{Acquire: &pb.AcquireResponse{Token: token}}}
}

// hold has the Node acquire a shard with the given token.
func (w *world) hold(shard string, token uint64) {
	w.node.Acquire(w.now, shard)
	w.quiesce()
	w.answer("", "acquire "+shard, grant(token))
	w.quiesce()
}

func put(key string, size int) *Op {
	return &Op{Call: &pb.Call{Request: &pb.Call_Put{Put: &pb.PutRequest{Shard: "a", Node: "n1", Incarnation: 1, Key: key, Value: make([]byte, size)}}}}
}

// carriers names the servers to which calls about leases go, and other calls.
func (w *world) carriers() (ofLeases, ofOthers string) {
	direct, relayed := w.node.routing.Carriers()
	return cmp.Or(direct.Address, "none"), cmp.Or(relayed.Address, "none")
}

// follower names the one that relays.
func (w *world) follower() string {
	_, ofOthers := w.carriers()
	return ofOthers
}

// sessions lists the servers to which there are established sessions, beginning with the one that carries calls about leases.
func (w *world) sessions() []string {
	others := map[string]bool{}
	for _, l := range w.links {
		if l.view != "" {
			others[l.Address] = true
		}
	}
	active, _ := w.carriers()
	delete(others, active)
	return append([]string{active}, slices.Sorted(maps.Keys(others))...)
}
