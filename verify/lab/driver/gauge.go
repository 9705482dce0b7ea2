package driver

import (
	"bufio"
	"context"
	"fmt"
	"net/http"
	"net/netip"
	"strconv"
	"strings"

	"tenure/verify/lab/system"
)

func (t *tenure) Goroutines(ctx context.Context, s system.Server) (int, error) {
	security, err := t.operatorTLS()
	if err != nil {
		return 0, err
	}
	scheme := "http"
	if security != nil {
		scheme = "https"
	}
	url := fmt.Sprintf("%s://%v/metrics", scheme, netip.AddrPortFrom(s.Address.Addr(), s.Address.Port()+2))
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0, err
	}
	response, err := (&http.Transport{TLSClientConfig: security, DisableKeepAlives: true}).RoundTrip(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if count, found := strings.CutPrefix(lines.Text(), "go_goroutines "); found {
			return strconv.Atoi(count)
		}
	}
	return 0, fmt.Errorf("%s answered %s, with no count of goroutines", url, response.Status)
}
