package watchtest

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	pb "tenure/api/tenure/v1"
	"tenure/internal/server/watch"
)

// A Watcher keeps what a hub sends it.
type Watcher struct {
	mu       sync.Mutex
	messages []*pb.WatchResponse
	bytes    int
	err      error
	refusal  error
}

// Watch starts a watch with no network in between.
func (s *Server) Watch(r *pb.WatchRequest) *Watcher {
	w, hub := &Watcher{}, s.Hub()
	go func() {
		err := hub.Serve(s.cluster.t.Context(), r, w)
		w.mu.Lock()
		defer w.mu.Unlock()
		w.err = err
	}()
	return w
}

func decode(parts [][]byte) (*pb.WatchResponse, error) {
	m := &pb.WatchResponse{}
	return m, m.UnmarshalVT(slices.Concat(parts...))
}

func (w *Watcher) Send(parts [][]byte) error {
	m, err := decode(parts)
	w.mu.Lock()
	defer w.mu.Unlock()
	w.messages = append(w.messages, m)
	w.bytes += m.SizeVT()
	return err
}

func (w *Watcher) Connection() any { return w }
func (w *Watcher) Hold(int)        {}
func (w *Watcher) Admit() error    { return locked(w, &w.refusal) }

// Refuse takes away its right to watch.
func (w *Watcher) Refuse(why error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.refusal = why
}

func locked[T any](w *Watcher, field *T) T {
	w.mu.Lock()
	defer w.mu.Unlock()
	return *field
}

func (w *Watcher) Messages() []*pb.WatchResponse { return locked(w, &w.messages) }
func (w *Watcher) Bytes() int                    { return locked(w, &w.bytes) }

// Err is nil until the watch has ended.
func (w *Watcher) Err() error { return locked(w, &w.err) }

func (w *Watcher) Changes() (all []*pb.WatchResponse_Change) {
	for _, m := range w.Messages() {
		all = append(all, m.Changes...)
	}
	return all
}

// Revisions returns those that it has been sent, in order.
func (w *Watcher) Revisions() (all []uint64) {
	for _, m := range w.Messages() {
		if m.Revision != 0 {
			all = append(all, m.Revision)
		}
	}
	return all
}

// A port is where clients come in.
type port struct {
	listener         *bufconn.Listener
	lists, describes atomic.Int64
}

// Lists is how many watches from revision 0 clients have asked for.
func (s *Server) Lists() int { return int(s.port.lists.Load()) }

// Describes is how often clients have asked the server to describe itself.
func (s *Server) Describes() int { return int(s.port.describes.Load()) }

func (s *Server) listen() {
	s.port.listener = bufconn.Listen(64 << 10)
	g := grpc.NewServer()
	pb.RegisterClusterServiceServer(g, clusterService{server: s})
	pb.RegisterLeaseServiceServer(g, leaseService{server: s})
	go g.Serve(s.port.listener)
	s.cluster.t.Cleanup(g.Stop)
}

// Dial is a client's dialer. A server's address is its name and ":1".
func (c *Cluster) Dial(ctx context.Context, address string) (net.Conn, error) {
	c.mu.Lock()
	servers := c.Servers
	c.mu.Unlock()
	i := slices.IndexFunc(servers, func(s *Server) bool { return s.Name+":1" == address })
	if i < 0 {
		return nil, errors.New("connection refused")
	}
	conn, err := servers[i].port.listener.DialContext(ctx)
	return &cable{Conn: conn, server: servers[i]}, err
}

// A cable that has once found its server dark never carries anything back again.
type cable struct {
	net.Conn
	server *Server
	cut    bool
}

func (c *cable) Read(b []byte) (int, error) {
	for {
		n, err := c.Conn.Read(b)
		c.cut = c.cut || read(c.server, &c.server.ailment) == Dark
		if err != nil || !c.cut {
			return n, err
		}
	}
}

type clusterService struct {
	pb.UnimplementedClusterServiceServer
	server *Server
}

func (c clusterService) Describe(context.Context, *pb.DescribeRequest) (*pb.Description, error) {
	c.server.port.describes.Add(1)
	d := c.server.describe()
	d.ClockUs = watch.Clock()
	return d, nil
}

type leaseService struct {
	pb.UnimplementedLeaseServiceServer
	server *Server
}

func (l leaseService) Watch(r *pb.WatchRequest, stream pb.LeaseService_WatchServer) error {
	if r.AfterRevision == 0 {
		l.server.port.lists.Add(1)
	}
	asked := r.Prefix
	if fence := l.server.cluster.Fence.Load(); fence != nil {
		r.Prefix = *fence
	}
	if refusal := watch.Narrowed(r, asked); refusal != nil {
		return refusal
	}
	return l.server.Hub().Serve(stream.Context(), r, Stream{stream})
}

// A Stream lets a hub serve through a plain gRPC server.
type Stream struct{ To pb.LeaseService_WatchServer }

func (s Stream) Connection() any { return s.To }
func (Stream) Hold(int)          {}
func (Stream) Admit() error      { return nil }

func (s Stream) Send(parts [][]byte) error {
	m, err := decode(parts)
	if err != nil {
		return err
	}
	return s.To.Send(m)
}
