package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/holder"
	"tenure/internal/network/certs"
	"tenure/internal/network/hostport"
	"tenure/internal/network/peerlink"
	"tenure/internal/process/berth"
)

// defaultPeerPort follows the three of a server, which may share the machine.
const defaultPeerPort = "7403"

// A Failsafe lets a node lead on through an outage of the cluster, for as long as the other candidates of each shard promise it that.
// They need one too. A Lease needs no more care than without it. See docs/operate/failsafe.md.
//
// Nodes show each other the certificates of [Cluster.Certs]. With none, the port is open to anybody.
type Failsafe struct {
	// Listen is where the node hears from other nodes, as host:port, or host for port 7403. It turns the failsafe on.
	Listen string
	// Advertise is where they reach that. The host is by default that of Listen, or else of [Config.Address], and the port is that of Listen.
	Advertise string
	// Berth is a file that identifies the node as a sponsor, so that its next process can answer for the promises of this one. It must be
	// on a disk that lasts, and is locked while the node runs. By default it is [Cluster.StateFile], with ".berth" added.
	Berth string
}

// A Carrier takes the failsafe's messages between nodes. It may lose, repeat or delay them, but must name their senders truly.
// Its methods are called with the node locked, so they must neither wait nor call the node.
type Carrier interface {
	// Serve comes first. The Carrier then gives the node each ask that comes for it, and takes the answer back to the asker's Promised.
	Serve(Sponsor)
	// Keep names all the peers that the node may ask.
	Keep([]Peer)
	Ask(to Peer, ask []byte)
	Close()
}

type (
	// A Peer is another node, with the address that it advertises.
	Peer = peerlink.Peer
	// A Sponsor is a node as its Carrier sees it.
	Sponsor = peerlink.Node
)

func (c *Config) hasFailsafe() bool { return c.Failsafe.Listen != "" || c.Tuning.Carrier != nil }

func (c *Config) checkFailsafe() error {
	switch {
	case !c.hasFailsafe() && c.Failsafe != Failsafe{}:
		return errors.New("Config.Failsafe needs Listen, which turns it on")
	case !c.hasFailsafe():
	case c.Failsafe.Berth == "" && c.Cluster.StateFile == "":
		return errors.New("the failsafe needs a file that lasts; set Cluster.StateFile")
	case c.Tuning.Carrier != nil && (c.Failsafe.Listen != "" || c.Failsafe.Advertise == ""):
		return errors.New("Tuning.Carrier needs Failsafe.Advertise, and takes the place of Failsafe.Listen")
	case c.Tuning.Carrier == nil && c.Cluster.TLS != nil && c.Cluster.Certs == "":
		return errors.New("the failsafe needs Cluster.Certs, since Cluster.TLS is only for calling servers")
	}
	return nil
}

// peers is a node's berth, and its way to other nodes. Both are nil without the failsafe, and once the node has ended.
type peers struct {
	berth   *berth.Berth
	carrier Carrier
	address string
}

// openPeers takes the berth and opens the port. It must come before the core is made, since the core assumes that earlier processes may
// have promised anything until that moment, and nothing after it.
func (c *Config) openPeers(ctx context.Context) (p peers, err error) {
	if !c.hasFailsafe() {
		return p, nil
	}
	if p.berth, err = takeBerth(ctx, cmp.Or(c.Failsafe.Berth, c.Cluster.StateFile+".berth"), c.Name); err != nil {
		return p, err
	}
	if p.carrier, p.address = c.Tuning.Carrier, c.Failsafe.Advertise; p.carrier != nil {
		return p, nil
	}
	if p.carrier, p.address, err = c.listenForPeers(); err != nil {
		p.berth.Leave()
		return peers{}, fmt.Errorf("listen for peers: %w", err)
	}
	return p, nil
}

// takeBerth returns early if ctx ends, since a disk can hang for ever. A berth that is taken after that is left again.
func takeBerth(ctx context.Context, path, node string) (*berth.Berth, error) {
	var b *berth.Berth
	taken := make(chan error)
	go func() {
		var err error
		b, err = berth.Take(path, node)
		select {
		case taken <- err:
		case <-ctx.Done():
			if err == nil {
				b.Leave()
			}
		}
	}()
	select {
	case err := <-taken:
		return b, err
	case <-ctx.Done():
		return nil, withHint(fmt.Errorf("%w while taking the berth", whyEnded(ctx)), false)
	}
}

func (c *Config) listenForPeers() (_ Carrier, advertised string, err error) {
	options := peerlink.Options{Dial: c.Cluster.connect, Patience: cmp.Or(c.TTL, holder.DefaultTTL), Log: c.Cluster.log()}
	if c.Cluster.Certs != "" {
		if options.Certs, err = certs.Load(c.Cluster.Certs); err != nil {
			return nil, "", err
		}
	}
	address, err := hostport.ParseWith(c.Failsafe.Listen, defaultPeerPort)
	if err != nil {
		return nil, "", err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, "", err
	}
	_, port, _ := net.SplitHostPort(listener.Addr().String()) // It is a TCP address.
	advertised, err = hostport.ParseWith(cmp.Or(c.Failsafe.Advertise, hostport.Host(address), hostport.Host(c.Address), ":"+port), port)
	if err == nil && hostport.Host(advertised) == "" {
		err = fmt.Errorf("other nodes could not find %s; give the address to advertise", advertised)
	}
	if err != nil {
		return nil, "", errors.Join(err, listener.Close())
	}
	return peerlink.New(listener, options), advertised, nil
}

// close is for a node that will neither ask nor promise again, since its successor on the berth may then retract for it.
func (p *peers) close() {
	if p.berth != nil {
		p.carrier.Close()
		p.berth.Leave()
		*p = peers{}
	}
}

// takeOver moves the opened peers into the Node, so that the caller has nothing left to close.
func (n *Node) takeOver(opened *peers) {
	if n.peers, *opened = *opened, (peers{}); n.peers.carrier != nil {
		n.peers.carrier.Serve(sponsor{n})
	}
}

func (n *Node) drivePeers(out *holder.Effects) {
	if n.peers.carrier == nil {
		return
	}
	if out.PeersChanged {
		var all []Peer
		for _, peer := range n.core.Peers() {
			all = append(all, Peer(peer))
		}
		n.peers.carrier.Keep(all)
	}
	if out.Ask != nil {
		ask, _ := out.Ask.MarshalVT() // Generated code has no way to fail.
		for _, peer := range out.AskOf {
			n.peers.carrier.Ask(Peer(peer), ask)
		}
	}
}

// Sponsors names the nodes on whose promises the lease would last through an outage, its own included. With none it would lapse.
func (l *Lease) Sponsors() []string {
	l.node.mu.Lock()
	defer l.node.mu.Unlock()
	return l.node.core.Sponsors(l.token)
}

// A sponsor is a Node that hears from its peers. Like its sessions, they go ahead of its callers.
type sponsor struct{ *Node }

func (n sponsor) Asked(by string, message []byte) []byte {
	ask := new(pb.Ask)
	if ask.UnmarshalVT(message) != nil || by != "" && ask.Node != by {
		return nil
	}
	var promise *pb.Promise
	n.stepAhead(func(now Instant) { promise = n.core.Asked(now, ask) })
	if promise == nil || n.Err() != nil { // That very step may have found that the machine was resumed from an image.
		return nil
	}
	answer, _ := promise.MarshalVT() // Generated code has no way to fail.
	return answer
}

func (n sponsor) Promised(by string, message []byte) {
	promise := new(pb.Promise)
	if promise.UnmarshalVT(message) == nil && promise.Node == by {
		n.stepAhead(func(now Instant) { n.core.Promised(now, promise) })
	}
}
