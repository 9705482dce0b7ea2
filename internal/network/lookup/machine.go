package lookup

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"
)

// maxNameServers is how many of those in resolv.conf any resolver uses.
const maxNameServers = 3

// Machine is the Service of [net.DefaultResolver]. That waits 5 s for a dead name server before it tries the next, and does so again
// for each search domain. So Machine asks the later ones itself when an answer is late.
//
// What they say is a guess at the default resolver's answer, since they may be public ones that give a private name another address.
// So that answer is still awaited, and a guess that it overrules is not believed again.
type Machine struct {
	checking  sync.Map // The names of which a guess is being checked.
	overruled sync.Map // By name, the gist of the last guess, if it was wrong.
}

// LookupHost is as a [net.Resolver]'s.
func (m *Machine) LookupHost(ctx context.Context, host string) ([]string, error) {
	return inTurn(ctx, m, host, func(ctx context.Context, skip int) ([]string, error) { return skipping(skip).LookupHost(ctx, host) })
}

// LookupSRV is as a [net.Resolver]'s, but gives no canonical name.
func (m *Machine) LookupSRV(ctx context.Context, service, proto, name string) (string, []*net.SRV, error) {
	records, err := inTurn(ctx, m, "SRV "+name, func(ctx context.Context, skip int) ([]*net.SRV, error) {
		_, records, err := skipping(skip).LookupSRV(ctx, service, proto, name)
		return records, err
	})
	return "", records, err
}

// noGuess is the key of a context in which only the default resolver's answer will do.
type noGuess struct{}

// inTurn returns the first records that any name server gives, unless they have been overruled. Only the query that skips none can
// fail it, since a later name server may know no private name.
func inTurn[T any](ctx context.Context, m *Machine, name string, query func(ctx context.Context, skip int) ([]T, error)) ([]T, error) {
	if ctx.Value(noGuess{}) != nil {
		return query(ctx, 0)
	}
	asking, abandon := context.WithCancel(context.WithoutCancel(ctx))
	answer := make(chan result[T], 1)
	go func() {
		defer abandon()
		records, err := query(asking, 0)
		answer <- result[T]{records, err}
	}()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	guesses := make(chan []T, maxNameServers)
	for skip := 1; skip < maxNameServers; skip++ {
		turn := time.AfterFunc(time.Duration(skip)*askAgainAfter, func() {
			guess, _ := query(ctx, skip)
			if wrong, _ := m.overruled.Load(name); len(guess) > 0 && wrong != gist(guess) {
				guesses <- guess
			}
		})
		defer turn.Stop()
	}
	select {
	case a := <-answer:
		return a.records, a.err
	case guess := <-guesses:
		go check(m, name, gist(guess), answer, abandon)
		return guess, nil
	case <-ctx.Done():
		abandon()
		return nil, ctx.Err()
	}
}

// check compares a guess with the default resolver's answer, once that comes. It checks one guess at a time, or queries would pile up at a
// dead name server.
func check[T any](m *Machine, name, guess string, answer <-chan result[T], abandon func()) {
	if _, busy := m.checking.LoadOrStore(name, nil); busy {
		abandon()
		return
	}
	defer m.checking.Delete(name)
	a := <-answer
	failure, _ := errors.AsType[*net.DNSError](a.err)
	if spoke := len(a.records) > 0 || failure != nil && failure.IsNotFound; spoke && gist(a.records) != guess {
		m.overruled.Store(name, guess)
	} else {
		m.overruled.Delete(name)
	}
}

// gist is the same for the same records in any order.
func gist[T any](records []T) string {
	var each []string
	for _, r := range records {
		each = append(each, fmt.Sprint(r))
	}
	slices.Sort(each)
	return fmt.Sprint(each)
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
