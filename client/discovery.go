package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"time"

	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"tenure/internal/network/hostport"
	"tenure/internal/network/lookup"
	"tenure/internal/process/plainfile"
)

// A Source knows where servers may be. It is asked about once a second for as long as no known
// server answers. It may be stale or wrong: what it names is checked against the cluster's id and
// the newest configuration before it is used.
type Source interface {
	// Addresses returns host:port pairs. It may return some together with an error.
	Addresses(ctx context.Context) ([]string, error)
}

// A SourceFunc makes a Source of a function, such as one that asks the database's own gossip.
type SourceFunc func(ctx context.Context) ([]string, error)

// Addresses calls f.
func (f SourceFunc) Addresses(ctx context.Context) ([]string, error) { return f(ctx) }

const (
	discoveryTimeout = 1500 * time.Millisecond
	// A source is asked because what is known has failed, so a new answer is worth a wait that covers a lost packet.
	// An SRV record and its targets each take this long at most, once they have been answered for.
	dnsPatience  = 600 * time.Millisecond
	maxListBytes = 64 << 10
)

func (c *Cluster) discover(ctx context.Context) ([]string, error) {
	if c.Discovery == nil {
		return nil, nil
	}
	ctx, cancel := context.WithTimeout(ctx, discoveryTimeout)
	defer cancel()
	addresses, err := c.Discovery.Addresses(ctx)
	if err == nil && len(addresses) == 0 {
		err = errors.New("the source names no server")
	}
	if err != nil {
		err = fmt.Errorf("discover servers: %w", err)
	}
	return addresses, err
}

// ParseSource makes a Source from the way that a flag would give it:
//
//	dns:tenure.example.com:7400          A and AAAA records, and a port, which is 7400 if left out
//	srv:_tenure._tcp.example.com         SRV records
//	dns://10.0.0.2:53/tenure.internal:7400     either of them, from that resolver
//	https://example.com/tenure.txt       a list, as for File
//	file:/etc/tenure/servers
func ParseSource(text string) (Source, error) {
	u, err := url.Parse(text)
	if err != nil {
		return nil, err
	}
	name := u.Opaque + strings.TrimPrefix(u.Path, "/")
	switch {
	case u.Scheme == "http", u.Scheme == "https":
		return URL(text), nil
	case u.Scheme == "file" && name != "":
		return File(u.Opaque + u.Path), nil
	case u.Scheme == "srv" && name != "":
		return SRV(name, u.Host), nil
	case u.Scheme == "dns":
		if address, err := hostport.Parse(name); err == nil {
			return DNS(address, u.Host), nil
		}
	}
	return nil, fmt.Errorf("%q is not dns:HOST:PORT, srv:NAME, file:PATH or an HTTP URL", text)
}

// Sources asks several sources side by side, and returns all that they name.
func Sources(sources ...Source) Source {
	return SourceFunc(func(ctx context.Context) ([]string, error) {
		var (
			wg        sync.WaitGroup
			mu        sync.Mutex
			addresses []string
			errs      []error
		)
		for _, source := range sources {
			wg.Go(func() {
				some, err := source.Addresses(ctx)
				mu.Lock()
				defer mu.Unlock()
				addresses = append(addresses, some...)
				errs = append(errs, err)
			})
		}
		wg.Wait()
		return addresses, errors.Join(errs...)
	})
}

// DNS finds servers in the A and AAAA records of host:port. The resolver is the address of a DNS
// server, or empty for the system's.
func DNS(hostPort, resolver string) Source {
	return hostSource(lookup.New(resolverAt(resolver), dnsPatience), hostPort)
}

func hostSource(r *lookup.Resolver, hostPort string) Source {
	return SourceFunc(func(ctx context.Context) ([]string, error) { return r.Resolve(ctx, hostPort) })
}

// SRV finds servers in the SRV records of a name. The resolver is as for DNS.
func SRV(name, resolver string) Source {
	r := lookup.New(resolverAt(resolver), dnsPatience)
	return SourceFunc(func(ctx context.Context) ([]string, error) {
		records, err := r.SRV(ctx, name)
		if len(records) == 0 {
			return nil, err
		}
		var targets []Source
		for _, record := range records {
			targets = append(targets, hostSource(r, net.JoinHostPort(record.Target, strconv.Itoa(int(record.Port)))))
		}
		return Sources(targets...).Addresses(ctx)
	})
}

func resolverAt(address string) lookup.Service {
	if address == "" {
		return new(lookup.Machine)
	}
	if whole, err := hostport.ParseWith(address, "53"); err == nil {
		address = whole
	}
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, _ string) (net.Conn, error) {
		found, err := lookup.System.Resolve(ctx, address)
		if len(found) == 0 {
			return nil, err
		}
		return new(net.Dialer).DialContext(ctx, network, found[0])
	}}
}

// File finds servers in a file with one host:port on each line, where # begins a comment. The port is 7400 if left out.
// A line that is no address is reported, and the others are used. [WriteServers] writes one.
func File(path string) Source {
	return SourceFunc(func(context.Context) ([]string, error) {
		f, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer f.Close()
		return readList(path, f)
	})
}

// web lets a connection that is being made outlive its request, and keeps it for the next.
var web = &http.Client{Transport: &http.Transport{
	Proxy: http.ProxyFromEnvironment, DialContext: lookup.System.DialHTTP, TLSHandshakeTimeout: 10 * time.Second, IdleConnTimeout: time.Minute,
}}

// URL finds servers in a list, as for File, that is served over HTTP.
func URL(url string) Source {
	return SourceFunc(func(ctx context.Context) ([]string, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
		if err != nil {
			return nil, err
		}
		response, err := web.Do(request)
		if err != nil {
			return nil, err
		}
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			return nil, fmt.Errorf("%s: %s", url, response.Status)
		}
		return readList(url, response.Body)
	})
}

func readList(from string, r io.Reader) (addresses []string, err error) {
	text, err := io.ReadAll(io.LimitReader(transform.NewReader(r, unicode.BOMOverride(transform.Nop)), maxListBytes+1))
	if err != nil {
		return nil, fmt.Errorf("%s: %w", from, err)
	}
	if len(text) > maxListBytes {
		return nil, fmt.Errorf("%s: more than %d bytes is no list of servers", from, maxListBytes)
	}
	for i, line := range lineEnd.Split(string(text), -1) {
		line, _, _ = strings.Cut(line, "#")
		for _, item := range hostport.Split(line) {
			if address, mistake := hostport.Parse(item); mistake == nil {
				addresses = append(addresses, address)
			} else if err == nil {
				err = fmt.Errorf("%s, line %d: %w", from, i+1, mistake)
			}
		}
	}
	return addresses, err
}

var lineEnd = regexp.MustCompile(`\r\n?|\n`)

// WriteServers replaces, in one step, the file that [File] reads or that is served for [URL].
func WriteServers(path string, addresses []string) error {
	text := "# Tenure's servers.\n"
	for _, address := range addresses {
		address, err := hostport.Parse(address)
		if err != nil {
			return err
		}
		text += address + "\n"
	}
	return plainfile.Write(path, []byte(text), 0o644)
}
