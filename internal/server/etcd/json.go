package etcd

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"time"

	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/genproto/googleapis/api/annotations"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	etcd "go.etcd.io/etcd/api/v3/etcdserverpb"

	pb "tenure/api/tenure/v1"
	"tenure/internal/server/callers"
)

// A JSONReader reads a request's body and decodes messages of it, at its caller's expense.
type JSONReader interface {
	ReadBody(ctx context.Context, body io.Reader) (text []byte, release func(), err error)
	Decode(ctx context.Context, text []byte, into proto.Message) error
}

// JSON serves each method as JSON, at the paths that etcd's own .proto gives it. It goes through the same handlers as gRPC.
func (g *Gateway) JSON(reader JSONReader) http.Handler {
	mux := http.NewServeMux()
	route := func(service *grpc.ServiceDesc, method string, serve func(*exchange)) {
		for _, path := range pathsOf(service, method) {
			handler := exchanging(reader, serve)
			mux.Handle("POST "+path, handler)
			mux.Handle("POST "+strings.Replace(path, "/v3/", "/v3beta/", 1), handler)
		}
	}
	for _, service := range Services() {
		for _, method := range service.Methods {
			route(service, method.MethodName, func(x *exchange) { x.answer(method.Handler(g, x.ctx, x.decodeWhole, nil)) })
		}
		for _, stream := range service.Streams {
			route(service, stream.StreamName, func(x *exchange) { x.finish(stream.Handler(g, x)) })
		}
	}
	mux.Handle("GET /version", exchanging(reader, func(x *exchange) {
		x.write(http.StatusOK, map[string]string{"etcdserver": version, "etcdcluster": version})
	}))
	mux.Handle("GET /health", exchanging(reader, g.health))
	mux.Handle("/", exchanging(reader, func(x *exchange) {
		x.answer(nil, status.Error(codes.NotFound, "tenure: there is no such call; those of etcd's v3 API are POST /v3/..."))
	}))
	return mux
}

func (g *Gateway) health(x *exchange) {
	if _, err := g.current(x.ctx); err != nil {
		x.write(http.StatusServiceUnavailable, map[string]string{"health": "false", "reason": status.Convert(err).Message()})
	} else {
		x.write(http.StatusOK, map[string]string{"health": "true"})
	}
}

func pathsOf(service *grpc.ServiceDesc, name string) (paths []string) {
	described := etcd.File_rpc_proto.Services().ByName(protoreflect.FullName(service.ServiceName).Name())
	rule := proto.GetExtension(described.Methods().ByName(protoreflect.Name(name)).Options(), annotations.E_Http).(*annotations.HttpRule)
	for _, binding := range append([]*annotations.HttpRule{rule}, rule.GetAdditionalBindings()...) {
		if binding.GetPost() != "" {
			paths = append(paths, binding.GetPost())
		}
	}
	return paths
}

// An exchange is one HTTP request. As a grpc.ServerStream it has a message for each JSON object of the body, which is read whole first.
type exchange struct {
	grpc.ServerStream // Nil. No handler uses its headers or trailers.

	ctx      context.Context
	w        http.ResponseWriter
	reader   JSONReader
	body     []byte
	messages *json.Decoder
	begun    bool
	// Patroni stays with a server that gives any answer, even that it has no leader. It tries the next when a connection fails.
	staysIfAnswered bool
}

func exchanging(reader JSONReader, serve func(*exchange)) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		x := &exchange{ctx: callContext(r), w: w, reader: reader, staysIfAnswered: strings.HasPrefix(r.UserAgent(), "Patroni/")}
		body, release, err := reader.ReadBody(x.ctx, http.MaxBytesReader(w, r.Body, pb.MaxMessageBytes))
		defer release()
		if errors.As(err, new(*http.MaxBytesError)) {
			x.answer(nil, rpctypes.ErrGRPCRequestTooLarge)
			return
		} else if err != nil {
			panic(http.ErrAbortHandler) // It closes the connection. The caller may only have been paused.
		}
		x.body, x.messages = body, json.NewDecoder(bytes.NewReader(body))
		serve(x)
	}
}

// ConnContext is for the http.Server that serves JSON on a Port.
func ConnContext(ctx context.Context, conn net.Conn) context.Context {
	return conn.RemoteAddr().(*connection).calling(ctx)
}

func callContext(r *http.Request) context.Context {
	key := rpctypes.MetadataRequireLeaderKey
	return metadata.NewIncomingContext(r.Context(), metadata.Pairs(key, r.Header.Get("Grpc-Metadata-"+key)))
}

func (x *exchange) Context() context.Context { return x.ctx }

func (x *exchange) decodeWhole(into any) error {
	if len(bytes.TrimSpace(x.body)) == 0 {
		return nil
	}
	return malformed(x.reader.Decode(x.ctx, x.body, into.(proto.Message)))
}

func (x *exchange) RecvMsg(into any) error {
	var text json.RawMessage
	if err := x.messages.Decode(&text); err == io.EOF {
		return err
	} else if err != nil {
		return malformed(err)
	}
	return malformed(x.reader.Decode(x.ctx, text, into.(proto.Message)))
}

func malformed(err error) error {
	if err == nil {
		return nil
	}
	return status.Error(codes.InvalidArgument, err.Error())
}

func (x *exchange) SendMsg(message any) error {
	if err := x.write(http.StatusOK, map[string]any{"result": asJSON{message}}); err != nil {
		return err
	}
	return http.NewResponseController(x.w).Flush()
}

type asJSON struct{ message any }

func (a asJSON) MarshalJSON() ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true}.Marshal(a.message.(proto.Message))
}

// answer ends a unary call. Errors have the fields of both of the gateways that etcd has used.
func (x *exchange) answer(response any, err error) {
	x.hangUpIfLost(err)
	if s := status.Convert(err); err != nil {
		x.write(httpStatus(s.Code()), map[string]any{"error": s.Message(), "code": s.Code(), "message": s.Message()})
	} else {
		x.write(http.StatusOK, asJSON{response})
	}
}

// finish ends a stream.
func (x *exchange) finish(err error) {
	if err == nil {
		return
	}
	x.hangUpIfLost(err)
	s := status.Convert(err)
	code := httpStatus(s.Code())
	x.write(code, map[string]any{"error": map[string]any{
		"grpc_code": s.Code(), "code": s.Code(), "http_code": code, "message": s.Message(), "http_status": http.StatusText(code),
	}})
}

// hangUpIfLost sends a caller to another server, if this one cannot reach the leader and to say so would not.
func (x *exchange) hangUpIfLost(err error) {
	lost := errors.Is(err, rpctypes.ErrGRPCNoLeader) || errors.Is(err, rpctypes.ErrGRPCTimeout) || errors.Is(err, errOutOfDate)
	if lost && x.staysIfAnswered && !x.begun {
		panic(http.ErrAbortHandler)
	}
}

func (x *exchange) write(code int, value any) error {
	if !x.begun {
		x.begun = true
		x.w.Header().Set("Content-Type", "application/json")
		x.w.WriteHeader(code)
	}
	if err := http.NewResponseController(x.w).SetWriteDeadline(time.Now().Add(callers.SendTimeout)); err != nil {
		return err
	}
	return json.NewEncoder(x.w).Encode(value)
}

func httpStatus(code codes.Code) int {
	switch code {
	case codes.InvalidArgument, codes.OutOfRange, codes.FailedPrecondition:
		return http.StatusBadRequest
	case codes.NotFound:
		return http.StatusNotFound
	case codes.PermissionDenied:
		return http.StatusForbidden
	case codes.ResourceExhausted:
		return http.StatusTooManyRequests
	case codes.Unimplemented:
		return http.StatusNotImplemented
	case codes.Unavailable:
		return http.StatusServiceUnavailable
	}
	return http.StatusInternalServerError
}
