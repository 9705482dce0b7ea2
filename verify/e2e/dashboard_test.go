//go:build linux && acceptance

package e2e

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/certs"
)

// A prometheus is the address of one that scrapes a cluster, as docs/operate/production.md says to.
type prometheus string

func (c *cluster) scraped() prometheus {
	config, address := filepath.Join(c.dir, "prometheus.yml"), c.subnet+"100:19090"
	var targets []string
	for _, m := range c.servers {
		targets = append(targets, m.httpAddress())
	}
	check(c.t, os.WriteFile(config, fmt.Appendf(nil, `
scrape_configs:
  - job_name: tenure
    scrape_interval: 1s
    scheme: https
    tls_config: {ca_file: %[1]s/ca.crt, cert_file: %[1]s/tls.crt, key_file: %[1]s/tls.key}
    static_configs: [{targets: %[2]s}]
`, c.issue(certs.Request{Role: certs.Reader, Name: "prometheus"}), must(json.Marshal(targets))), 0o600))
	start(c.t, exec.Command("prometheus", "--config.file", config, "--storage.tsdb.path", c.t.TempDir(), "--web.listen-address", address))
	return prometheus(address)
}

// draws fails unless the query has a series that a graph would show.
func (p prometheus) draws(query string) error {
	response, err := http.PostForm("http://"+string(p)+"/api/v1/query", url.Values{"query": {query}})
	if err != nil {
		return err
	}
	defer response.Body.Close()
	type series struct{ Value [2]any }
	var answer struct {
		Error string
		Data  struct{ Result []series }
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return err
	}
	if !slices.ContainsFunc(answer.Data.Result, func(s series) bool { return s.Value[1] != "NaN" }) {
		return fmt.Errorf("%s has nothing to draw: %v %s", query, answer.Data.Result, answer.Error)
	}
	return nil
}

// dashboardQueries returns them as Grafana would send them.
func dashboardQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	check(t, json.Unmarshal(must(os.ReadFile(root+"/deploy/dashboard.json")), &dashboard))
	variables := strings.NewReplacer("$job", "tenure", "$__rate_interval", "2m")
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, variables.Replace(target.Expr))
		}
	}
	if len(queries) == 0 {
		t.Fatal("the dashboard has no queries")
	}
	return queries
}

// A query with a misspelt metric or label is no error to Prometheus. So the cluster does a little of everything, and
// each query must then have an answer.
func TestAcceptanceEveryPanelOfTheDashboardHasData(t *testing.T) {
	c := newCluster(t).steady().secured().founded()
	p := c.scraped()
	eventually(t, "every server to be scraped", func() bool { return p.draws(`count(tenure_is_leader) == 3`) == nil })

	_, lease := c.holder("writer", 10*time.Second)
	stillHeld(t, lease)
	doomed := c.candidate("doomed", "orders")
	c.candidate("heir", "orders")
	doomed.Drop()
	must(c.as(certs.Node, "doomed").Nodes.Deregister(t.Context(), &pb.DeregisterRequest{
		Node: "doomed", Incarnation: doomed.Incarnation(), Release: &pb.DeregisterRequest_ReleaseAll{ReleaseAll: true},
	}))
	c.tenure("meta", "get", "writer", "absent").fails("NOT_FOUND")

	deadline := time.Now().Add(patience)
	for _, query := range dashboardQueries(t) {
		for p.draws(query) != nil && time.Now().Before(deadline) {
			time.Sleep(100 * time.Millisecond)
		}
		if err := p.draws(query); err != nil {
			t.Error(err)
		}
	}
}
