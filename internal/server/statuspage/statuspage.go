// Package statuspage is the page that a server shows at /. It is three embedded files, and asks for
// nothing but the server's ordinary JSON calls and metrics.
//
// Only the leader answers those calls, and a browser that was redirected there would be at another
// origin, or outside the tunnel that it came through. So the page asks under /leader/, and a follower
// fetches the answer for it.
package statuspage

import (
	"crypto/tls"
	"embed"
	"net/http"
	"net/http/httputil"
	"net/url"

	"tenure/internal/core/timing"
	"tenure/internal/network/lookup"
)

//go:embed index.html page.css page.js
var files embed.FS

// reads are all that the page asks of the leader. They are passed on under the follower's own
// certificate, so nothing may be added here that a reader of all shards may not do.
var reads = []string{"/v1/cluster/status", "/v1/lease/list", "/v1/lease/failovers", "/v1/node/list", "/metrics"}

// Options say how to reach the leader.
type Options struct {
	// Leader returns the leader's HTTP address, or "" if this server leads or knows of no leader.
	Leader func() string
	// Member does the same for a server of that name, and returns "" for this one. It reports false if there is none to ask.
	Member func(name string) (string, bool)
	// Local serves this server's own calls and metrics.
	Local http.Handler
	// TLS is nil for plain text.
	TLS *tls.Config
}

// Handler serves the page to whoever reaches it.
func Handler(o Options) http.Handler {
	mux, static := http.NewServeMux(), http.FileServerFS(files)
	mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", "default-src 'self'; img-src data:; frame-ancestors 'none'")
		static.ServeHTTP(w, r)
	})
	relay := o.relay()
	leader := http.StripPrefix("/leader", http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { relay(o.Leader(), w, r) }))
	// A call is timed by the server that has its session, so the page adds up every server's waits.
	mux.HandleFunc("GET /server/{name}/metrics", func(w http.ResponseWriter, r *http.Request) {
		address, ok := o.Member(r.PathValue("name"))
		if !ok {
			http.NotFound(w, r)
			return
		}
		r = r.Clone(r.Context())
		r.URL = &url.URL{Path: "/metrics"}
		relay(address, w, r)
	})
	for _, path := range reads {
		mux.Handle("/leader"+path, leader)
	}
	return mux
}

// relay returns what passes a request to the server at an address, or with none to this one.
func (o Options) relay() func(address string, w http.ResponseWriter, r *http.Request) {
	// A connection that was kept would outlast the certificate that it was made with, for as long as a page was open.
	scheme, transport := "http", &http.Transport{DialContext: lookup.System.DialHTTP, TLSClientConfig: o.TLS, DisableKeepAlives: true}
	if o.TLS != nil {
		scheme = "https"
	}
	return func(address string, w http.ResponseWriter, r *http.Request) {
		if address == "" {
			o.Local.ServeHTTP(w, r)
			return
		}
		http.TimeoutHandler(&httputil.ReverseProxy{
			Transport: transport,
			Rewrite: func(p *httputil.ProxyRequest) {
				p.SetURL(&url.URL{Scheme: scheme, Host: address})
				p.Out.Header.Del("Origin") // It has been checked here, and is foreign there.
			},
			ErrorHandler: func(w http.ResponseWriter, _ *http.Request, err error) {
				http.Error(w, err.Error(), http.StatusBadGateway)
			},
		}, timing.Promise, "the server that was asked does not answer").ServeHTTP(w, r)
	}
}
