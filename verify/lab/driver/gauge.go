package driver

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/system"
)

func (t *tenure) Gauge(ctx context.Context, s system.Server) (g history.Gauge, err error) {
	security, err := t.operatorTLS()
	if err != nil {
		return g, err
	}
	scheme := "http"
	if security != nil {
		scheme = "https"
	}
	url := fmt.Sprintf("%s://%v/metrics", scheme, netip.AddrPortFrom(s.Address.Addr(), s.Address.Port()+2))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return g, err
	}
	response, err := (&http.Transport{TLSClientConfig: security, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return g, err
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		name, text, _ := strings.Cut(lines.Text(), " ")
		value, _ := strconv.ParseFloat(text, 64) // Most lines are of no interest.
		switch name {
		case "go_goroutines":
			g.Goroutines = int(value)
		case "tenure_loop_turn_seconds_sum":
			g.Loop = time.Duration(value * float64(time.Second))
		case "tenure_log_sync_seconds_sum":
			g.Sync = time.Duration(value * float64(time.Second))
		}
	}
	if g.Goroutines == 0 {
		return g, fmt.Errorf("%s answered %s, with no count of goroutines", url, response.Status)
	}
	return g, nil
}
