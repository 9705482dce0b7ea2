// Package lookup looks up and dials host names, so that name servers which are slow or down stop nothing that worked before.
//
// A look-up outlives whoever began it. A caller with a short deadline therefore succeeds on a later try, however slow the
// name servers are. The last answer is remembered, and is used whenever a new one is late or the look-up fails.
//
// It is no cache: every use asks again, so a name that moves is followed as soon as the name servers say so.
//
// An answer is kept even if the name ceases to exist, since orchestrators withdraw the names of servers that are not ready.
// So a caller must check whom it has reached, as Tenure's servers and nodes do by their ids.
package lookup

import (
	"cmp"
	"context"
	"maps"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"
)

const (
	// maxNames is more than a source of discovery can list in earnest. Beyond it, the name that was used longest ago is forgotten.
	maxNames = 1024
	// prepareEvery is the most often that Prepare asks about one name: 2,300 look-ups a second for 20,000 nodes and 7 servers.
	prepareEvery = time.Minute
)

// System is the machine's resolver, with the one memory that all dials of a process share. A sound name server answers
// well within its patience, which is what a failover loses to one that does not.
var System = New(new(Machine), 50*time.Millisecond)

// Sure is System without the guesses of later name servers, for a caller that cannot check whom an address leads to. It waits
// for a dead name server as other programs do.
var Sure = New(net.DefaultResolver, 50*time.Millisecond)

// A Service answers queries, as a [net.Resolver] does.
type Service interface {
	LookupHost(ctx context.Context, host string) ([]string, error)
	LookupSRV(ctx context.Context, service, proto, name string) (string, []*net.SRV, error)
}

// A Resolver remembers what a Service has said.
type Resolver struct {
	patience time.Duration
	hosts    memory[string]
	services memory[*net.SRV]
	learned  chan struct{} // It has a value if a host has been answered for since Save last looked.
}

// New returns a Resolver that falls back on an earlier answer once a look-up has lasted for the patience.
func New(service Service, patience time.Duration) *Resolver {
	r := &Resolver{patience: patience, learned: make(chan struct{}, 1)}
	r.hosts.query = service.LookupHost
	r.hosts.learned = r.learned
	r.services.query = func(ctx context.Context, name string) ([]*net.SRV, error) {
		_, records, err := service.LookupSRV(ctx, "", "", name)
		return records, err
	}
	return r
}

// Host returns the IP addresses of a host. If they come with an error they are an earlier answer, and the error says why.
func (r *Resolver) Host(ctx context.Context, host string) ([]string, error) {
	if !isName(host) {
		return []string{host}, nil
	}
	q := r.hosts.about(host)
	return q.await(ctx, q.begin(), r.patience)
}

// SRV is as Host, for SRV records.
func (r *Resolver) SRV(ctx context.Context, name string) ([]*net.SRV, error) {
	q := r.services.about(name)
	return q.await(ctx, q.begin(), r.patience)
}

// Resolve is as Host, from host:port to ip:port.
func (r *Resolver) Resolve(ctx context.Context, address string) ([]string, error) {
	return r.withPort(address, func(q *question[string]) ([]string, error) { return q.await(ctx, q.begin(), r.patience) })
}

// Last is as Resolve, but asks nothing.
func (r *Resolver) Last(address string) ([]string, error) {
	return r.withPort(address, (*question[string]).last)
}

// Own returns the address to listen on for host:port, which is IPv4 if there is a choice. A machine may have moved while
// its server was down, so an earlier answer is used only once the look-up has failed.
func (r *Resolver) Own(address string) (*net.TCPAddr, error) {
	found, err := r.withPort(address, func(q *question[string]) ([]string, error) {
		<-q.begin()
		if ips, err := q.last(); err == nil && !slices.ContainsFunc(ips, isOurs) { // It may be a wrong guess, and a server listens only once.
			q.learn(q.query(context.WithValue(context.Background(), noGuess{}, true), q.name))
		}
		return q.last()
	})
	if len(found) == 0 {
		return nil, err
	}
	isIPv4 := func(address string) bool { return address[0] != '[' }
	return net.ResolveTCPAddr("tcp", found[max(0, slices.IndexFunc(found, isIPv4))])
}

func isOurs(ip string) bool {
	socket, err := net.ListenPacket("udp", net.JoinHostPort(ip, "0"))
	return err == nil && socket.Close() == nil
}

func (r *Resolver) withPort(address string, ipsOf func(*question[string]) ([]string, error)) ([]string, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, err
	}
	if !isName(host) {
		return []string{address}, nil
	}
	found, err := ipsOf(r.hosts.about(host))
	for i, ip := range found {
		found[i] = net.JoinHostPort(ip, port)
	}
	return found, err
}

// Prepare looks up, without waiting, addresses that may have to be dialled when no name server answers.
func (r *Resolver) Prepare(addresses ...string) {
	for _, address := range addresses {
		host, _, _ := net.SplitHostPort(address) // The dial will complain of a bad one.
		if !isName(host) {
			continue
		}
		if q := r.hosts.about(host); q.sinceAsked() >= prepareEvery {
			q.begin()
		}
	}
}

func isName(host string) bool {
	_, err := netip.ParseAddr(host)
	return host != "" && err != nil
}

// A memory has the questions of one kind, by name.
type memory[T any] struct {
	query   func(ctx context.Context, name string) ([]T, error)
	learned chan<- struct{}

	mu        sync.Mutex
	questions map[string]*question[T]
}

func (m *memory[T]) about(name string) *question[T] {
	m.mu.Lock()
	defer m.mu.Unlock()
	if q := m.questions[name]; q != nil {
		return q
	}
	if m.questions == nil {
		m.questions = map[string]*question[T]{}
	}
	if len(m.questions) == maxNames {
		idler := func(a, b *question[T]) int { return cmp.Compare(a.sinceAsked(), b.sinceAsked()) }
		delete(m.questions, slices.MaxFunc(slices.Collect(maps.Values(m.questions)), idler).name)
	}
	m.questions[name] = &question[T]{name: name, query: m.query, learned: m.learned}
	return m.questions[name]
}

func (m *memory[T]) answers() map[string][]T {
	m.mu.Lock()
	defer m.mu.Unlock()
	answers := map[string][]T{}
	for name, q := range m.questions {
		if records, _ := q.last(); records != nil {
			answers[name] = records
		}
	}
	return answers
}
