package flood

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"fmt"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
	"tenure/internal/frame"
)

type abuse = func(context.Context) error

// mostRenewals are as many as fit in a message.
func mostRenewals() *pb.RenewRequest {
	return &pb.RenewRequest{Node: Name, Leases: slices.Repeat([]*pb.RenewRequest_Held{{}}, pb.MaxMessageBytes/2-100)}
}

func emptyRenewals(_ context.Context, f *Flood) (abuse, error) {
	return f.inSessions(drain, pb.CallOf(mostRenewals()))
}

// forbiddenCalls stay within every limit on a message.
func forbiddenCalls(_ context.Context, f *Flood) (abuse, error) {
	return f.inSessions(drain, times(30_000, pb.CallOf(&pb.HeartbeatRequest{}))...)
}

func unreadAnswers(_ context.Context, f *Flood) (abuse, error) {
	ignore := func(io.Reader) error { return nil }
	calls := times(1000, pb.CallOf(&pb.GetLeaseRequest{Shard: strings.Repeat("s", pb.MaxNameBytes)}))
	return f.inSessions(ignore, append(calls, pb.CallOf(&pb.ListLeasesRequest{}))...)
}

func heartbeats(ctx context.Context, f *Flood) (abuse, error) {
	incarnation, err := f.register(ctx)
	if err != nil {
		return nil, err
	}
	return f.inSessions(drain, times(1000, pb.CallOf(&pb.HeartbeatRequest{Node: Name, Incarnation: incarnation}))...)
}

func writes(ctx context.Context, f *Flood) (abuse, error) {
	put, err := f.putOf(ctx, 200)
	if err != nil {
		return nil, err
	}
	return f.inSessions(drain, times(1000, pb.CallOf(put))...)
}

// stands enters and withdraws as many candidacies as a call may have.
func stands(ctx context.Context, f *Flood) (abuse, error) {
	incarnation, err := f.register(ctx)
	if err != nil {
		return nil, err
	}
	enter, withdraw := &pb.StandRequest{Node: Name, Incarnation: incarnation}, &pb.StandRequest{Node: Name, Incarnation: incarnation}
	for i := range pb.MaxShards {
		shard := fmt.Sprint(Name, "-", i)
		enter.Candidacies = append(enter.Candidacies, &pb.Candidacy{Shard: shard})
		withdraw.Withdrawn = append(withdraw.Withdrawn, shard)
	}
	return f.inSessions(drain, pb.CallOf(enter), pb.CallOf(withdraw))
}

// largeReads are a few bytes each, and nothing tells a server what they will cost.
func largeReads(ctx context.Context, f *Flood) (abuse, error) {
	put, err := f.putOf(ctx, pb.MaxValueBytes)
	if err == nil {
		_, err = f.ask(ctx, pb.CallOf(put))
	}
	if err != nil {
		return nil, err
	}
	return f.inSessions(drain, times(1000, pb.CallOf(&pb.GetMetaRequest{Shard: put.Shard, Key: put.Key}))...)
}

// putOf takes a shard, and returns a write to it of a value of that size.
func (f *Flood) putOf(ctx context.Context, size int) (*pb.PutRequest, error) {
	incarnation, err := f.register(ctx)
	if err != nil {
		return nil, err
	}
	shard := Name + "-" + f.Server.String()
	granted, err := f.ask(ctx, pb.CallOf(&pb.AcquireRequest{Shard: shard, Node: Name, Incarnation: incarnation, Ttl: durationpb.New(pb.MaxTTL)}))
	return &pb.PutRequest{Shard: shard, Token: granted.GetAcquire().GetToken(), Node: Name, Incarnation: incarnation, Key: "k", Value: make([]byte, size)}, err
}

func times(n int, call *pb.Call) []*pb.Call { return slices.Repeat([]*pb.Call{call}, n) }

// register has a fixed request id, so that the floods of several servers are one incarnation.
func (f *Flood) register(ctx context.Context) (incarnation uint64, err error) {
	answer, err := f.ask(ctx, pb.CallOf(&pb.RegisterRequest{Node: Name, RequestId: 1}))
	return answer.GetRegister().GetIncarnation(), err
}

// ask makes one call as an honest node would. An earlier flood may have used up its share.
func (f *Flood) ask(ctx context.Context, call *pb.Call) (*pb.Answer, error) {
	for {
		answer, err := f.askOnce(ctx, call)
		if !pb.RefusalOf(err).GetReason().Transient() {
			return answer, err
		}
		time.Sleep(100 * time.Millisecond)
	}
}

func (f *Flood) askOnce(ctx context.Context, call *pb.Call) (*pb.Answer, error) {
	ctx, hangUp := context.WithCancel(ctx)
	defer hangUp()
	conn, err := f.openSession(ctx)
	if err == nil {
		err = frame.WriteMessage(conn, &pb.Calls{Calls: []*pb.Call{call}})
	}
	var d pb.Delivery
	for err == nil && len(d.Answers) == 0 {
		err = frame.ReadMessage(conn, &d)
	}
	if err != nil {
		return nil, err
	}
	if refusal := d.Answers[0].GetRefusal(); refusal != nil {
		return nil, refusal
	}
	return d.Answers[0], nil
}

func (f *Flood) openSession(ctx context.Context) (net.Conn, error) {
	conn, err := f.dial(ctx, sessionPort)
	if err != nil {
		return nil, err
	}
	if f.TLS != nil {
		config := f.TLS.Clone()
		config.NextProtos = []string{"h2"}
		conn = tls.Client(conn, config)
	}
	_, err = io.WriteString(conn, pb.SessionPreface)
	return conn, err
}

// inSessions sends one frame over and over, and leaves the answers to read.
func (f *Flood) inSessions(read func(io.Reader) error, calls ...*pb.Call) (abuse, error) {
	message, err := frame.AppendMessage(nil, &pb.Calls{Calls: calls})
	return func(ctx context.Context) error {
		conn, err := f.openSession(ctx)
		if err != nil {
			return err
		}
		go read(conn)
		for err == nil {
			_, err = conn.Write(message)
		}
		return err
	}, err
}

// grpcMessage is a request as the body of an HTTP/2 stream.
func grpcMessage(m proto.Message) []byte {
	request := wire.Encode(m)
	return append(binary.BigEndian.AppendUint32([]byte{0}, uint32(len(request))), request...)
}

func emptyRenewalsOverGRPC(_ context.Context, f *Flood) (abuse, error) {
	return f.posting(sessionPort, pb.LeaseService_Renew_FullMethodName, grpcMessage(mostRenewals())), nil
}

func emptyRenewalsAsJSON(_ context.Context, f *Flood) (abuse, error) {
	body := `{"leases":[` + strings.Repeat("{},", pb.MaxMessageBytes/3-100) + `{}]}`
	return f.posting(httpPort, "/v1/lease/renew", []byte(body)), nil
}

func (f *Flood) posting(port int, path string, body []byte) abuse {
	return func(ctx context.Context) (err error) {
		for client := f.client(ctx, port); err == nil; {
			err = f.post(ctx, client, port, path, bytes.NewReader(body))
		}
		return err
	}
}

// unfinishedMessages sends all but the last byte of requests that a reader may make, on several streams of each connection.
func unfinishedMessages(_ context.Context, f *Flood) (abuse, error) {
	message := grpcMessage(mostRenewals())
	return f.inStreams(4, pb.LeaseService_Get_FullMethodName, func(never io.Reader) io.Reader {
		return io.MultiReader(bytes.NewReader(message[:len(message)-1]), never)
	}), nil
}

// watches sends next to nothing. Each has the server confirm that it leads twice a second, and wake for every change.
func watches(_ context.Context, f *Flood) (abuse, error) {
	message := grpcMessage(&pb.WatchRequest{Prefix: Name})
	return f.inStreams(250, pb.LeaseService_Watch_FullMethodName, func(io.Reader) io.Reader { return bytes.NewReader(message) }), nil
}

// inStreams makes so many calls at once on each connection. The body is given a reader that never yields a byte.
func (f *Flood) inStreams(streams int, method string, body func(never io.Reader) io.Reader) abuse {
	return func(ctx context.Context) error {
		client := f.client(ctx, sessionPort)
		never, end := io.Pipe()
		context.AfterFunc(ctx, func() { end.Close() })
		var all sync.WaitGroup
		for range streams {
			all.Go(func() { _ = f.post(ctx, client, sessionPort, method, body(never)) })
		}
		all.Wait()
		return nil
	}
}

// client has one connection at a time, which speaks HTTP/2 if the port is gRPC's.
func (f *Flood) client(ctx context.Context, port int) *http.Client {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(port == httpPort)
	protocols.SetHTTP2(port == sessionPort)
	protocols.SetUnencryptedHTTP2(port == sessionPort)
	return &http.Client{Transport: &http.Transport{
		Protocols: protocols, TLSClientConfig: f.TLS.Clone(), MaxConnsPerHost: 1,
		DialContext: func(context.Context, string, string) (net.Conn, error) { return f.dial(ctx, port) },
	}}
}

func (f *Flood) post(ctx context.Context, client *http.Client, port int, path string, body io.Reader) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, f.url(port, path), body)
	if err != nil {
		return err
	}
	if port == sessionPort {
		request.Header.Set("Content-Type", "application/grpc")
	}
	response, err := client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	return drain(response.Body)
}

func idleConnections(_ context.Context, f *Flood) (abuse, error) {
	return f.onEachPort(func(conn net.Conn) error {
		_, err := conn.Read(make([]byte, 1))
		return err
	}), nil
}

// handshakes has a server sign for a caller that then turns out to have no certificate.
func handshakes(_ context.Context, f *Flood) (abuse, error) {
	config := &tls.Config{InsecureSkipVerify: true, NextProtos: []string{"h2", "http/1.1"}, CurvePreferences: []tls.CurveID{tls.X25519}}
	return f.onEachPort(func(conn net.Conn) error {
		_ = conn.SetDeadline(time.Now().Add(10 * time.Second))
		return tls.Client(conn, config).Handshake()
	}), nil
}

func (f *Flood) onEachPort(use func(net.Conn) error) abuse {
	var turn atomic.Int64
	return func(ctx context.Context) error {
		conn, err := f.dial(ctx, int(turn.Add(1)%(httpPort+1)))
		if err != nil {
			return err
		}
		return use(conn)
	}
}
