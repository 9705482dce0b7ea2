package etcdimport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
)

// pageKeys keeps an answer under 200 MB even if every value has the most that etcd allows.
const pageKeys = 128

// An Endpoint is a connection to one server of etcd's API.
type Endpoint struct {
	conn    *grpc.ClientConn
	timeout time.Duration
	token   string
}

// Dial uses plain text if security is nil. The timeout is for each request.
func Dial(address string, security *tls.Config, timeout time.Duration) (_ *Endpoint, err error) {
	transport := insecure.NewCredentials()
	if security != nil {
		transport = credentials.NewTLS(security)
	}
	e := &Endpoint{timeout: timeout}
	e.conn, err = grpc.NewClient(address, grpc.WithTransportCredentials(transport), grpc.WithUnaryInterceptor(e.call),
		grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32)))
	return e, err
}

func (e *Endpoint) call(ctx context.Context, method string, request, answer any, conn *grpc.ClientConn, invoke grpc.UnaryInvoker, options ...grpc.CallOption) error {
	ctx, cancel := context.WithTimeout(ctx, e.timeout)
	defer cancel()
	if e.token != "" {
		ctx = metadata.AppendToOutgoingContext(ctx, rpctypes.TokenFieldNameGRPC, e.token)
	}
	return invoke(ctx, method, request, answer, conn, options...)
}

// Close ends the connection.
func (e *Endpoint) Close() { e.conn.Close() }

// LogIn is for an etcd that has passwords.
func (e *Endpoint) LogIn(ctx context.Context, user, password string) error {
	answer, err := pb.NewAuthClient(e.conn).Authenticate(ctx, &pb.AuthenticateRequest{Name: user, Password: password})
	e.token = answer.GetToken()
	return err
}

// Source reads the keys under a prefix as they were at one moment, less those whose leases have ended since.
func (e *Endpoint) Source(ctx context.Context, prefix []byte) (Source, error) {
	s := Source{TTLs: map[int64]int64{}}
	request := under(prefix)
	var keys []*mvccpb.KeyValue
	err := e.eachPage(ctx, request, func(page *pb.RangeResponse) {
		if keys = append(keys, page.Kvs...); request.Revision == 0 {
			request.Revision = page.Header.GetRevision()
		}
	})
	if err != nil {
		return s, err
	}
	s.Revision = request.Revision
	for _, kv := range keys {
		if kv.Lease != 0 && s.TTLs[kv.Lease] == 0 {
			lease, err := pb.NewLeaseClient(e.conn).LeaseTimeToLive(ctx, &pb.LeaseTimeToLiveRequest{ID: kv.Lease})
			if err != nil {
				return s, fmt.Errorf("the lease of %q: %w", kv.Key, err)
			}
			if lease.GrantedTTL == 0 {
				continue
			}
			s.TTLs[kv.Lease] = lease.GrantedTTL
		}
		s.Keys = append(s.Keys, kv)
	}
	return s, nil
}

// Keys reads those under a prefix, each page at its own moment.
func (e *Endpoint) Keys(ctx context.Context, prefix []byte) (keys []*mvccpb.KeyValue, err error) {
	err = e.eachPage(ctx, under(prefix), func(page *pb.RangeResponse) { keys = append(keys, page.Kvs...) })
	return keys, err
}

// under returns a request for the first page. To etcd a zero byte is the least key, and as an end it means that there is none.
func under(prefix []byte) *pb.RangeRequest {
	request := &pb.RangeRequest{Key: prefix, RangeEnd: []byte{0}, Limit: pageKeys}
	if len(prefix) == 0 {
		request.Key = []byte{0}
	}
	for i, b := range slices.Backward(prefix) {
		if b < 0xff {
			request.RangeEnd = append(bytes.Clone(prefix[:i]), b+1)
			break
		}
	}
	return request
}

func (e *Endpoint) eachPage(ctx context.Context, request *pb.RangeRequest, take func(*pb.RangeResponse)) error {
	for {
		page, err := pb.NewKVClient(e.conn).Range(ctx, request)
		if err != nil {
			return err
		}
		if take(page); !page.More {
			return nil
		}
		request.Key = append(bytes.Clone(page.Kvs[len(page.Kvs)-1].Key), 0)
	}
}

// ErrChanged means that somebody else wrote a key after it was read.
var ErrChanged = errors.New("somebody else has just changed it")

// Apply takes the steps one at a time, so that each key has a revision of its own, and returns how many it took.
func (e *Endpoint) Apply(ctx context.Context, p *Plan) (taken int, err error) {
	for i, step := range p.Steps {
		if err := e.take(ctx, step, p.ttls); err != nil {
			return i, fmt.Errorf("write %q: %w", step.Key(), err)
		}
	}
	return len(p.Steps), nil
}

func (e *Endpoint) take(ctx context.Context, step Step, ttls map[int64]int64) error {
	if lease := step.From.GetLease(); lease != 0 {
		_, err := pb.NewLeaseClient(e.conn).LeaseGrant(ctx, &pb.LeaseGrantRequest{ID: lease, TTL: ttls[lease]})
		if err != nil && !errors.Is(rpctypes.Error(err), rpctypes.ErrLeaseExist) {
			return err
		}
	}
	answer, err := pb.NewKVClient(e.conn).Txn(ctx, step.txn())
	if err == nil && !answer.Succeeded {
		return ErrChanged
	}
	return err
}

func (s Step) txn() *pb.TxnRequest {
	asRead := &pb.Compare{Key: s.Key(), Target: pb.Compare_MOD, TargetUnion: &pb.Compare_ModRevision{ModRevision: s.Over.GetModRevision()}}
	write := &pb.RequestOp{Request: &pb.RequestOp_RequestDeleteRange{RequestDeleteRange: &pb.DeleteRangeRequest{Key: s.Key()}}}
	if s.From != nil {
		write.Request = &pb.RequestOp_RequestPut{RequestPut: &pb.PutRequest{Key: s.Key(), Value: s.From.Value, Lease: s.From.Lease}}
	}
	return &pb.TxnRequest{Compare: []*pb.Compare{asRead}, Success: []*pb.RequestOp{write}}
}
