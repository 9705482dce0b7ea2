package main

import (
	"context"
	"flag"
	"fmt"
	"net"
	"os"
	"runtime"
	"sync"
	"sync/atomic"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/certs"
	"tenure/internal/server/callers"
	"tenure/internal/server/sessions"
)

// serve takes those flags of `tenure serve` that the lab gives, and runs until it is killed.
func serve(args []string) int {
	flags := flag.NewFlagSet("serve", flag.ExitOnError)
	name := flags.String("name", "s1", "the server's name")
	listen := flags.String("listen", "127.0.0.1:7400", "HOST:PORT, as the nodes will dial it")
	certsDir := flags.String("certs", "", "the directory of its certificate, for mutual TLS")
	flags.String("data-dir", "", "unused")
	flags.String("log-format", "", "unused")
	_ = flags.Parse(args[1:]) // It exits on an error.
	fmt.Fprintln(os.Stderr, "echo:", run(&pb.Server{Name: *name, Address: *listen, Role: pb.Voter, Id: 1}, *certsDir))
	return 1
}

func run(self *pb.Server, certsDir string) error {
	handshake := insecure.NewCredentials()
	if certsDir != "" {
		store, err := certs.Load(certsDir)
		if err != nil {
			return err
		}
		handshake = credentials.NewTLS(store.ServerConfig())
	}
	listener, err := net.Listen("tcp", self.Address)
	if err != nil {
		return err
	}
	e := &echo{self: self, config: &pb.Configuration{ClusterId: "echo", Number: 1, Servers: []*pb.Server{self}}}
	poller, err := sessions.Start(e.open, func(bool) {})
	if err != nil {
		return err
	}
	g := grpc.NewServer(grpc.Creds(poller.Credentials(handshake)))
	pb.RegisterClusterServiceServer(g, e)
	return g.Serve(sessions.Listen(listener, callers.NewLedger(callers.Limits{Cores: runtime.GOMAXPROCS(0), Connections: 1 << 17, Bytes: 1 << 40})))
}

// An echo claims to lead a cluster of one. All that it remembers is the last token that it gave.
type echo struct {
	pb.UnimplementedClusterServiceServer
	self   *pb.Server
	config *pb.Configuration
	token  atomic.Uint64
}

func (e *echo) Describe(context.Context, *pb.DescribeRequest) (*pb.Description, error) {
	return &pb.Description{Server: e.self, Stage: pb.Description_MEMBER, Configuration: e.config, Leader: e.self.Name, Term: 1}, nil
}

// A session is carried as Tenure's own are.
type session struct {
	*echo
	connection sessions.Connection
	mu         sync.Mutex
	unsent     *pb.Delivery
}

func (e *echo) open(connection sessions.Connection, _ credentials.AuthInfo) (sessions.Session, error) {
	view := &pb.View{Configuration: e.config, Server: e.self.Id, Leader: e.self.Id, Term: 1, Serving: true}
	return &session{echo: e, connection: connection, unsent: &pb.Delivery{View: view}}, nil
}

func (s *session) Receive(payload []byte) error {
	var calls pb.Calls
	err := proto.Unmarshal(payload, &calls)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unsent == nil {
		s.unsent = &pb.Delivery{}
	}
	for _, call := range calls.Calls {
		s.unsent.Answers = append(s.unsent.Answers, s.answer(call))
		if shards := vacated(call); len(shards) > 0 {
			s.unsent.Notices = append(s.unsent.Notices, &pb.Notice{Invite: shards})
		}
	}
	s.connection.Wake()
	return err
}

func (s *session) Next() (m proto.Message, _ error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.unsent != nil {
		m, s.unsent = s.unsent, nil
	}
	return m, nil
}

func (s *session) Close() {}

// readValue is as long as Harrowgate's values.
var readValue = make([]byte, 256)

// answer says yes to everything.
func (e *echo) answer(call *pb.Call) *pb.Answer {
	answer := &pb.Answer{Id: call.Id, Revision: e.token.Load()}
	switch call.Request.(type) {
	case *pb.Call_Register:
		answer.Response = &pb.Answer_Register{Register: &pb.RegisterResponse{Incarnation: 1}}
	case *pb.Call_Acquire:
		answer.Response = &pb.Answer_Acquire{Acquire: &pb.AcquireResponse{Token: e.token.Add(1)}}
	case *pb.Call_Accept:
		accepted := &pb.AcceptResponse{}
		for range call.GetAccept().Shards {
			accepted.Tokens = append(accepted.Tokens, e.token.Add(1))
		}
		answer.Response = &pb.Answer_Accept{Accept: accepted}
	case *pb.Call_Put:
		answer.Response = &pb.Answer_Write{Write: &pb.WriteResponse{Revision: answer.Revision}}
	case *pb.Call_GetMeta:
		answer.Response = &pb.Answer_GetMeta{GetMeta: &pb.GetMetaResponse{Value: readValue}}
	}
	return answer
}

// vacated returns the shards to which a call's own sender is invited: any that it stands for or releases.
func vacated(call *pb.Call) (shards []string) {
	for _, candidacy := range call.GetStand().GetCandidacies() {
		shards = append(shards, candidacy.Shard)
	}
	if release := call.GetRelease(); release != nil {
		shards = append(shards, release.Shard)
	}
	return append(shards, call.GetReleaseMany().GetShards()...)
}
