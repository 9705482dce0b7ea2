package client

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/mono"
	"tenure/internal/core/timing"
	"tenure/internal/network/frame"
	"tenure/internal/network/lookup"
	"tenure/internal/process/delay"
)

const (
	// willTimeout outlasts several elections. If the cluster is away for longer, the leases are left to run out.
	willTimeout = 10 * time.Second
	// hedgeAfter is when a silent server is joined by the next: longer than a rack's handshakes take.
	hedgeAfter = 300 * time.Millisecond
)

// A Will is a release list: all that another process needs to release a Node's leases once the Node's own is dead. It can be
// passed as JSON. It names one incarnation in one cluster, so however late it is carried out, it cannot touch
// a successor.
//
// Carrying it out while anything still acts under the leases makes two holders. Never store one: whoever finds the file cannot know that it
// is not a copy, whose original process still runs.
type Will struct {
	Node        string
	Incarnation uint64
	// Margin is how long the process's work can outlast it.
	Margin time.Duration

	// These are as in a [Cluster]. The servers are tried in order.
	ClusterID string
	Servers   []string
	Certs     string
	// TLS is used in place of Certs, if whoever has the will sets it. By the time of the death the directory may be half replaced.
	TLS *tls.Config `json:"-"`
}

// Will returns the node's will as it stands. Its list of servers goes out of date when they are replaced.
func (n *Node) Will() Will {
	n.mu.Lock()
	defer n.mu.Unlock()
	w := Will{Node: n.cfg.Name, Incarnation: n.Incarnation(), ClusterID: n.servers.GetClusterId(), Certs: n.cfg.Cluster.Certs}
	if n.cfg.Work != DiesWithProcess {
		w.Margin = n.cfg.margin()
	}
	for _, server := range n.servers.GetServers() {
		w.Servers = append(w.Servers, server.Address)
	}
	rand.Shuffle(len(w.Servers), func(i, j int) { w.Servers[i], w.Servers[j] = w.Servers[j], w.Servers[i] })
	used := n.core.RenewsAt()
	if lists(n.servers, used) {
		return w
	}
	// Forwarded ports may be the only ways in. Those that are not in use come last, since they may be long out of date.
	if used != "" {
		w.Servers = append([]string{used}, w.Servers...)
	}
	for _, address := range n.cfg.Cluster.Servers {
		if !slices.Contains(w.Servers, address) {
			w.Servers = append(w.Servers, address)
		}
	}
	return w
}

// Prepare looks up the servers' names in the background, so that the will can be carried out when the name servers are
// slow or down. Call it whenever a will arrives.
func (w Will) Prepare() { lookup.System.Prepare(w.Servers...) }

// ReleaseAll ends the incarnation and every lease of it, once the Margin has passed from now.
func (w Will) ReleaseAll(ctx context.Context) error {
	return w.deregister(ctx, &pb.DeregisterRequest{Release: &pb.DeregisterRequest_ReleaseAll{ReleaseAll: true}})
}

// Release is ReleaseAll for one lease. The others run out, unless they are released too.
func (w Will) Release(ctx context.Context, token uint64) error {
	return w.deregister(ctx, &pb.DeregisterRequest{Release: &pb.DeregisterRequest_ReleaseToken{ReleaseToken: token}})
}

func (w Will) deregister(ctx context.Context, request *pb.DeregisterRequest) error {
	err := sleep(ctx, mono.AtLeast(w.Margin))
	if err != nil {
		return err
	}
	cluster := &Cluster{ID: w.ClusterID, Servers: w.Servers, Certs: w.Certs, TLS: w.TLS}
	_, _, err = cluster.open()
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, willTimeout)
	defer cancel()
	request.Node = w.Node
	request.Incarnation = w.Incarnation
	return cluster.relay(ctx, pb.CallOf(request))
}

// relay has servers pass a call to the leader, in turn, until it has a final answer. The call must
// be safe to repeat. A Conn would first ask every server who leads, and when a rack's processes die together, it is
// their handshakes that take the time.
func (c *Cluster) relay(ctx context.Context, call *pb.Call) error {
	outcomes := make(chan error)
	patience := hedgeAfter
	var trouble error
	for tries := 0; ctx.Err() == nil; tries++ {
		go func() {
			select {
			case outcomes <- c.relayThrough(ctx, c.Servers[tries%len(c.Servers)], call):
			case <-ctx.Done():
			}
		}()
		select {
		case trouble = <-outcomes:
			refusal := pb.RefusalOf(trouble)
			if trouble == nil || refusal != nil && !refusal.Reason.Transient() {
				return trouble
			}
			_ = sleep(ctx, retryDelay(tries, refusal)) // The loop sees ctx end.
		case <-time.After(patience):
			patience *= 2 // The cluster may be slow rather than the server, and then copies only slow it further.
		case <-ctx.Done():
		}
	}
	return uncertain(withTrouble(whyEnded(ctx), trouble))
}

// relayThrough makes the call in a session of its own.
func (c *Cluster) relayThrough(ctx context.Context, address string, call *pb.Call) error {
	ctx, cancel := context.WithTimeout(ctx, timing.ClientAttempt)
	defer cancel()
	conn, err := c.connect(ctx, address)
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, closer(conn))
	conn, err = c.greet(ctx, address, conn)
	if err != nil {
		return err
	}
	in := bufio.NewReader(conn)
	delivery, err := readDelivery(in, nil)
	if err != nil {
		return err
	}
	// Another cluster at the same address may have a live incarnation with the same number.
	if config := delivery.View.GetConfiguration(); config == nil || config.ClusterId != c.ID {
		return fmt.Errorf("%s is not a server of cluster %s", address, c.ID)
	}
	message, err := frame.AppendMessage(nil, &pb.Calls{Calls: []*pb.Call{call}})
	if err == nil {
		_, err = conn.Write(message)
	}
	for err == nil && len(delivery.Answers) == 0 {
		delivery, err = readDelivery(in, nil)
	}
	if err != nil {
		return err
	}
	if refusal := delivery.Answers[0].GetRefusal(); refusal != nil {
		return refusal
	}
	return nil
}

func sleep(ctx context.Context, d time.Duration) error {
	if !delay.Sleep(ctx, d) {
		return whyEnded(ctx)
	}
	return nil
}
