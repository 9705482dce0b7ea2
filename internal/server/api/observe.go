package api

import (
	"net/http"
	"net/http/pprof"
	"slices"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/backpressure"
	"tenure/internal/network/certs"
	"tenure/internal/server/budget"
	"tenure/internal/server/callers"
	"tenure/internal/server/metrics"
	"tenure/internal/server/statuspage"
)

// handleObservers adds what shows the server to people: metrics, profiles and the status page.
func (s *server) handleObservers(mux *http.ServeMux) {
	page := statuspage.Options{Leader: s.otherLeader, Member: s.member, Local: mux}
	if s.Certs != nil {
		page.TLS = s.Certs.ClientConfig()
	}
	mux.Handle("/", s.guard(certs.Caller.MayReadAll, statuspage.Handler(page)))
	mux.Handle("GET /metrics", s.guard(certs.Caller.MayReadAll, s.metrics.Handler()))
	// A profile that takes time extends the write timeout by itself.
	for name, profile := range map[string]http.HandlerFunc{"": pprof.Index, "profile": pprof.Profile, "trace": pprof.Trace} {
		mux.Handle("GET /debug/pprof/"+name, s.guard(certs.Caller.MayOperate, profile))
	}
}

// guard serves a page only to callers that have the right. It also charges the page to the budget, since any number of callers may ask.
func (s *server) guard(right func(certs.Caller) *pb.Refusal, next http.Handler) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		if _, err := s.require(callContext(r), right); err != nil {
			s.writeRefusal(w, r, pb.RefusalOf(err))
			return
		}
		if s.budget.Wait(r.Context(), connOf(callContext(r)), budget.Bulk, budget.Cost{Time: backpressure.PageCost}) == nil {
			next.ServeHTTP(w, r)
		}
	}
}

// otherLeader returns the leader's HTTP address, unless it is unknown or this server's own. A server that is out of touch
// may have missed a ban, so it fetches nothing for its callers.
func (s *server) otherLeader() string {
	status := s.host.Status.Load()
	view := status.View
	if view.Leader == view.Server || !view.Serving || status.Description.Leader == "" {
		return ""
	}
	return view.Configuration.Server(view.Leader).GetHttpAddress()
}

// member is otherLeader for any server of the configuration.
func (s *server) member(name string) (address string, ok bool) {
	status := s.host.Status.Load()
	view := status.View
	for _, m := range view.Configuration.GetServers() {
		switch {
		case m.Name != name:
		case m.Id == view.Server:
			return "", true
		case view.Serving && status.Description.Leader != "" && m.HttpAddress != "" && !slices.Contains(view.Silent, m.Id):
			return m.HttpAddress, true
		}
	}
	return "", false
}

func (s *server) reading() metrics.Reading {
	r := metrics.Reading{Status: s.host.Status.Load(), Sessions: s.sessions.count(), BackedUpAt: s.backedUpAt.Load()}
	r.NewsTime, r.BulkTime = s.budget.Used(budget.News), s.budget.Used(budget.Bulk)
	r.EtcdTime = s.budget.Used(budget.Etcd)
	if hub := s.host.Hub(); hub != nil {
		r.Watchers = hub.Watchers()
	}
	if s.Certs != nil {
		r.Expires = s.Certs.Expires()
	}
	return r
}

// refused counts a refusal that is made before a call reaches the replica.
func (s *server) refused(refusal *pb.Refusal) *pb.Refusal {
	s.metrics.Refused(refusal)
	return refusal
}

// refusedAt also logs the refusal, if it is for the connection's certificate.
func (s *server) refusedAt(conn *callers.Conn, refusal *pb.Refusal) *pb.Refusal {
	if refusal.Reason == pb.Reason_FORBIDDEN || refusal.Reason == pb.Reason_UNAUTHENTICATED {
		conn.LogRefusal(refusal)
	}
	return s.refused(refusal)
}
