package driver

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/netip"
	"strconv"
	"strings"

	"tenure/verify/lab/system"
)

func (t *tenure) Gauge(s system.Server) system.Gauge {
	return func(ctx context.Context, collect bool) (inside system.Inside, err error) {
		if collect {
			if err := t.get(ctx, s, "/debug/pprof/heap?gc=1", func(string) {}); err != nil {
				return inside, err
			}
		}
		err = t.get(ctx, s, "/metrics", func(line string) {
			name, text, _ := strings.Cut(line, " ")
			value, _ := strconv.ParseFloat(text, 64)
			switch name {
			case "go_memstats_heap_alloc_bytes":
				inside.Heap = int64(value)
			case "go_goroutines":
				inside.Goroutines = int(value)
			}
		})
		return inside, err
	}
}

// get shows each line of one of a server's pages to visit.
func (t *tenure) get(ctx context.Context, s system.Server, path string, visit func(line string)) error {
	security, err := t.operatorTLS()
	if err != nil {
		return err
	}
	url := fmt.Sprint("http://", netip.AddrPortFrom(s.Address.Addr(), s.Address.Port()+2), path)
	if security != nil {
		url = strings.Replace(url, "http", "https", 1)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := (&http.Transport{TLSClientConfig: security, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("get %s: %s", url, response.Status)
	}
	page, err := io.ReadAll(response.Body)
	for line := range strings.SplitSeq(string(page), "\n") {
		visit(line)
	}
	return err
}
