//go:build linux

package e2e

import (
	"io"
	"net/http"
	"regexp"
	"strings"
	"testing"
	"time"

	"tenure/internal/network/certs"
)

// browse makes a request as somebody with that role, and follows no redirect.
func (m *member) browse(role certs.Role, method, path, origin string) (status int, body string) {
	c := m.cluster
	request := must(http.NewRequestWithContext(within(m.t, patience), method, "https://"+m.httpAddress()+path, nil))
	request.Header.Set("Origin", origin)
	transport := http.Transport{TLSClientConfig: c.presenting(c.issue(certs.Request{Role: role, Name: "ann"})), DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	check(m.t, err)
	defer response.Body.Close()
	return response.StatusCode, string(must(io.ReadAll(response.Body)))
}

func TestAReaderSeesTheLeaderThroughAFollowerAndCanDoNoMore(t *testing.T) {
	c := newCluster(t).secured().founded()
	c.holder("db", 10*time.Second)
	_, followers := c.roles()
	m := followers[0]
	own := "https://" + m.httpAddress()
	shows := func(method, path, text string) {
		eventually(t, path+" to show "+text, func() bool {
			_, body := m.browse(certs.Reader, method, path, own)
			return strings.Contains(body, text)
		})
	}
	shows("GET", "/", "<title>Tenure")
	shows("POST", "/leader/v1/lease/list", `"db"`)
	shows("GET", "/leader/metrics", "\ntenure_leases 1\n")
	shows("GET", "/metrics", "\ntenure_certificate_expiry_timestamp_seconds ")

	eventually(t, "the node's heartbeats to be counted in tenure_lease_used_ratio", func() bool {
		var all string // It is counted where the node has its session.
		for _, server := range c.servers {
			_, body := m.browse(certs.Reader, "GET", "/server/"+server.name+"/metrics", own)
			all += body
		}
		return regexp.MustCompile(`\ntenure_lease_used_ratio_count [1-9]`).MatchString(all)
	})

	answers := func(want int, role certs.Role, method, path, origin string) {
		if status, body := m.browse(role, method, path, origin); status != want {
			t.Errorf("%s as %s: %d %.100s, want %d", path, role, status, body, want)
		}
	}
	answers(http.StatusOK, certs.Operator, "GET", "/debug/pprof/heap", own)
	answers(http.StatusForbidden, certs.Reader, "GET", "/debug/pprof/heap", own)
	answers(http.StatusNotFound, certs.Reader, "GET", "/leader/debug/pprof/heap", own)
	answers(http.StatusNotFound, certs.Reader, "GET", "/server/nobody/metrics", own)
	answers(http.StatusNotFound, certs.Reader, "POST", "/leader/v1/cluster/transfer", own)
	answers(http.StatusForbidden, certs.Operator, "POST", "/v1/cluster/transfer", "https://elsewhere.example")
	shows("GET", "/metrics", "\ntenure_refusals_total{reason=\"FORBIDDEN\"} 1\n")
}
