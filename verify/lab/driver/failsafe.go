package driver

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"path/filepath"
	"sync"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/core/mono"
	"tenure/internal/network/certs"
	"tenure/internal/network/peerlink"
	"tenure/verify/history"
	"tenure/verify/lab/system"
)

// failsafe is what the nodes of one process have in common, if they have the failsafe.
type failsafe struct {
	// authority is for the connections between peers alone, so that those have TLS in every run.
	authority *certs.Authority
	wired     map[int32]bool

	mu       sync.Mutex
	exchange *exchange
}

// openFailsafe makes the authority in the first process of a machine, which then starts the others.
func openFailsafe(s system.Settings) (f *failsafe, err error) {
	f = &failsafe{wired: s.Workload.Wired()}
	dir := filepath.Join(s.Dir, "peers")
	if _, err = os.Stat(dir); errors.Is(err, fs.ErrNotExist) {
		f.authority, err = certs.NewAuthority(dir)
	} else {
		f.authority, err = certs.OpenAuthority(dir)
	}
	return f, err
}

// equip gives a node the failsafe. Its directory outlasts its process.
func (t *tenure) equip(cfg *client.Config, host system.Host, dir string) (err error) {
	own := cmp.Or(host.Address(), netip.AddrFrom4([4]byte{127, 0, 0, 1}))
	cfg.Failsafe.Berth = filepath.Join(dir, "berth")
	if t.failsafe.wired[host.Number()] {
		return t.wire(cfg, own, dir)
	}
	f := t.failsafe
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.exchange == nil {
		if f.exchange, err = newExchange(own, cfg.TTL); err != nil {
			return err
		}
	}
	cfg.Failsafe.Advertise, cfg.Tuning.Carrier = f.exchange.listener.Addr().String(), extension{f.exchange, cfg.Name}
	return nil
}

// wire gives a node the port and the connections of its own that a real one has.
func (t *tenure) wire(cfg *client.Config, own netip.Addr, dir string) error {
	dir = filepath.Join(dir, "certs")
	if err := t.failsafe.authority.Issue(dir, certs.Request{Role: certs.Node, Name: cfg.Name}); err != nil {
		return err
	}
	store, err := certs.Load(dir)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", netip.AddrPortFrom(own, 0).String())
	if err != nil {
		return err
	}
	cfg.Failsafe.Advertise = listener.Addr().String()
	cfg.Tuning.Carrier = peerlink.New(listener, peerlink.Options{Certs: store, Dial: t.dialer(own), Patience: cfg.TTL, Log: slog.Default()})
	return nil
}

func (t *tenure) Covered(ctx context.Context) (int, error) {
	o, err := t.operator()
	if err != nil {
		return 0, err
	}
	status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	return int(status.GetFailsafe().GetCovered()), err
}

// recordPromises tells the judge of each deadline that promises have given, and of each lease that has then run out.
func (n *node) recordPromises(e client.LeaseEvent) {
	plan := n.host.Plan()
	if !plan.Failsafe {
		return
	}
	op := history.Op{Node: n.host.Number(), Attempt: n.at(e.Deadline)}
	switch {
	case e.Change == client.Lapsed, e.Change == client.Lost:
		op.Kind, op.Shard, op.Token = history.Lapse, number(shardPrefix, e.Shard), e.Token
	case e.Promised && e.Change == client.Resumed:
		panic("promises have brought back a lease that had lapsed, which the record has no way to say")
	case e.Promised && e.Deadline > n.promised:
		n.promised = e.Deadline
		op.Kind, op.Attempt = history.Promise, op.Attempt-mono.AtMost(plan.LeaseTTL)
	default:
		return
	}
	n.host.Journal().AddNews(n.at(e.At), op)
}
