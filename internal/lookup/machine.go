package lookup

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"time"
)

// maxNameServers is how many of those in resolv.conf any resolver uses.
const maxNameServers = 3

// Machine is the Service of [net.DefaultResolver]. That waits 5 s for a dead name server before it tries the next, and does so again
// for each search domain. So Machine asks the later ones itself when an answer is late.
type Machine struct{}

// LookupHost is as a [net.Resolver]'s.
func (Machine) LookupHost(ctx context.Context, host string) ([]string, error) {
	return inTurn(ctx, func(ctx context.Context, skip int) ([]string, error) { return skipping(skip).LookupHost(ctx, host) })
}

// LookupSRV is as a [net.Resolver]'s, but gives no canonical name.
func (Machine) LookupSRV(ctx context.Context, service, proto, name string) (string, []*net.SRV, error) {
	records, err := inTurn(ctx, func(ctx context.Context, skip int) ([]*net.SRV, error) {
		_, records, err := skipping(skip).LookupSRV(ctx, service, proto, name)
		return records, err
	})
	return "", records, err
}

// inTurn returns the first records that any name server gives. Only the query that skips none can fail it, since a
// later name server may be a public one that knows no private name.
func inTurn[T any](ctx context.Context, query func(ctx context.Context, skip int) ([]T, error)) ([]T, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan result[T], maxNameServers)
	for skip := range maxNameServers {
		turn := time.AfterFunc(time.Duration(skip)*askAgainAfter, func() {
			if records, err := query(ctx, skip); skip == 0 || len(records) > 0 {
				results <- result[T]{records, err}
			}
		})
		defer turn.Stop()
	}
	first := <-results
	return first.records, first.err
}

// skipping returns a resolver that passes over the first n name servers. It learns which those are from the order in which they are dialled.
func skipping(n int) *net.Resolver {
	if n == 0 {
		return net.DefaultResolver
	}
	dial := net.DefaultResolver.Dial
	if dial == nil {
		dial = new(net.Dialer).DialContext
	}
	var mu sync.Mutex
	var skipped []string
	skips := func(server string) bool {
		mu.Lock()
		defer mu.Unlock()
		if len(skipped) < n && !slices.Contains(skipped, server) {
			skipped = append(skipped, server)
		}
		return slices.Contains(skipped, server)
	}
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, network, server string) (net.Conn, error) {
		if skips(server) {
			return nil, errors.New("skipped")
		}
		return dial(ctx, network, server)
	}}
}
