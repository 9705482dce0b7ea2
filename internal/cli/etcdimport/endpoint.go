package etcdimport

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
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

// CheckIsTenure tells Tenure from an etcd, in which an import would find all of its keys to be there already.
// Every version of Tenure refuses this harmless question, and names itself in the refusal.
func (e *Endpoint) CheckIsTenure(ctx context.Context) error {
	_, err := pb.NewAuthClient(e.conn).AuthStatus(ctx, &pb.AuthStatusRequest{})
	switch answer := status.Convert(err); {
	case err != nil && answer.Code() != codes.Unimplemented:
		return err
	case !strings.HasPrefix(answer.Message(), "tenure: "):
		return errors.New("what answers there is not Tenure, and may be etcd itself")
	}
	return nil
}

// Source reads the keys under a prefix as they were at one moment, less those whose leases have ended since.
func (e *Endpoint) Source(ctx context.Context, prefix []byte) (Source, error) {
	s := Source{Prefix: prefix, TTLs: map[int64]int64{}}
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

// Plan compares a source with what is here, and reads each page of that at its own moment.
func (e *Endpoint) Plan(ctx context.Context, source Source) (plan *Plan, err error) {
	var keys []*mvccpb.KeyValue
	if err := e.eachPage(ctx, under(source.Prefix), func(page *pb.RangeResponse) { keys = append(keys, page.Kvs...) }); err != nil {
		return nil, err
	}
	plan = NewPlan(source, keys)
	plan.Revived, err = e.deletedSince(ctx, source, plan)
	return plan, err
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

// eachPage asks for fewer keys while the server finds its answer too large.
func (e *Endpoint) eachPage(ctx context.Context, request *pb.RangeRequest, take func(*pb.RangeResponse)) error {
	for {
		page, err := pb.NewKVClient(e.conn).Range(ctx, request)
		if status.Code(err) == codes.ResourceExhausted && request.Limit > 1 {
			request.Limit /= 2
			continue
		} else if err != nil {
			return err
		}
		if take(page); !page.More {
			return nil
		}
		request.Key = append(bytes.Clone(page.Kvs[len(page.Kvs)-1].Key), 0)
		request.Limit = min(2*request.Limit, pageKeys)
	}
}
