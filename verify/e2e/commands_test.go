//go:build linux

package e2e

import (
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

// A standIn plays a leader in the middle of a change, and keeps what it is asked. It shows what a command sends, and how
// that takes answers which a real cluster gives only in a race.
type standIn struct {
	t       *testing.T
	address string

	mu      sync.Mutex
	servers []*pb.Server // Three voters, of which it is the first, and a newcomer.
	asked   []proto.Message
}

func newStandIn(t *testing.T) *standIn {
	t.Parallel()
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	s := &standIn{t: t, address: listener.Addr().String()}
	for i, address := range []string{s.address, "127.0.0.1:2", "127.0.0.1:3", "127.0.0.1:4"} {
		s.servers = append(s.servers, &pb.Server{Id: uint64(i + 1), Name: fmt.Sprint("s", i+1), Address: address, Role: pb.Voter})
	}
	s.servers[3].Role, s.servers[3].Joining = pb.Learner, true
	server := grpc.NewServer(grpc.UnknownServiceHandler(s.answer))
	go server.Serve(listener)
	t.Cleanup(server.Stop)
	return s
}

func (s *standIn) answer(_ any, stream grpc.ServerStream) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	config := &pb.Configuration{ClusterId: "c", Number: 7, Servers: s.servers}
	change := &pb.Change{Id: 7, Phase: pb.Change_CATCHING_UP, From: s.servers[:3], To: s.servers}
	method, _ := grpc.MethodFromServerStream(stream)
	call := map[string][2]proto.Message{
		"Describe": {&pb.DescribeRequest{}, &pb.Description{Server: s.servers[0], Stage: pb.Description_MEMBER, Configuration: config, Leader: "s1"}},
		"Status":   {&pb.StatusRequest{}, &pb.StatusResponse{Config: 7, Servers: s.servers, Change: change}},
		"History":  {&pb.HistoryRequest{}, &pb.HistoryResponse{Configurations: []*pb.Configuration{config}, Changes: []*pb.Change{change}}},
		"Reshape":  {&pb.ReshapeRequest{}, nil},
		"Cancel":   {&pb.CancelRequest{}, &pb.CancelResponse{Change: change}},
		"Backup":   {&pb.BackupRequest{}, &pb.BackupChunk{Data: []byte("the start of a backup")}},
	}[path.Base(method)]
	if err := stream.RecvMsg(call[0]); err != nil {
		return err
	}
	s.asked = append(s.asked, call[0])
	if call[1] == nil {
		return pb.Refuse(pb.Reason_INVALID, "noted")
	}
	return stream.SendMsg(call[1])
}

func (s *standIn) tenure(args ...string) *process {
	return launch(s.t, []string{"TENURE_SERVERS=" + s.address, "TENURE_TIMEOUT=" + patience.String()}, args...)
}

func lastAsked[M proto.Message](s *standIn) (last M) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, request := range s.asked {
		if m, ok := request.(M); ok {
			last = m
		}
	}
	return last
}

// Otherwise a command could undo, or cancel, a change that slipped in after it had looked.
func TestACommandNamesTheConfigurationOrTheChangeThatItSaw(t *testing.T) {
	s := newStandIn(t)
	for _, edit := range [][]string{{"add", "127.0.0.1:5"}, {"remove", "s2"}, {"replace", "s2", "127.0.0.1:5"}} {
		for _, dry := range []bool{false, true} {
			s.tenure(append([]string{"cluster"}, append(edit, fmt.Sprint("--dry-run=", dry))...)...).fails("noted")
			if sent := lastAsked[*pb.ReshapeRequest](s); sent.IfConfig != 7 || sent.DryRun != dry {
				t.Errorf("%v with --dry-run=%v sends %v", edit, dry, sent)
			}
		}
	}
	s.tenure("cluster", "cancel").succeeds()
	equal(t, lastAsked[*pb.CancelRequest](s).Change, uint64(7))
}

// The old servers may be switched off as soon as a newcomer votes, so nodes must have heard of it before.
func TestANewcomerIsPublishedAtOnceAndUntilTheHookWorks(t *testing.T) {
	s, dir := newStandIn(t), t.TempDir()
	list, mended := filepath.Join(dir, "servers"), filepath.Join(dir, "mended")
	s.tenure("cluster", "publish", "--once", "--file", list).succeeds()
	matches(t, string(must(os.ReadFile(list))), `(?m)^127.0.0.1:4$`)

	check(t, os.WriteFile(mended, nil, 0o600))
	publisher := s.tenure("cluster", "publish", "--on-change", "test -e "+mended)
	publisher.prints("published")
	check(t, os.Remove(mended))
	s.mu.Lock()
	s.servers = s.servers[:3]
	s.mu.Unlock()
	publisher.prints("keeping the last list")
	check(t, os.WriteFile(mended, nil, 0o600))
	publisher.prints(`(?s)published.*published`)
}

func TestABackupThatIsCutShortReplacesNothing(t *testing.T) {
	s, file := newStandIn(t), filepath.Join(t.TempDir(), "backup")
	check(t, os.WriteFile(file, []byte("yesterday's"), 0o600))
	s.tenure("backup", file).fails()
	equal(t, string(must(os.ReadFile(file))), "yesterday's")
	s.tenure("backup", file, "--verify").fails()
}

func TestOnlyTheOperatorsOwnWordStartsASecondCluster(t *testing.T) {
	c := newCluster(t).founded()
	file := filepath.Join(c.dir, "backup")
	c.tenure("backup", file).succeeds()
	c.servers[0].kill()
	for _, args := range [][]string{{"restore", file, "--data-dir", filepath.Join(c.dir, "new")}, {"recover", file, "--data-dir", c.servers[0].dir}} {
		launch(t, []string{"TENURE_OLD_SERVERS_STOPPED=true"}, args...).fails("only on the command line")
		typing := func(answer io.Reader) *process {
			cmd := exec.Command(must(os.Executable()), args...)
			cmd.Env, cmd.Stdin = []string{asTenure + "=1"}, answer
			return start(t, cmd)
		}
		for _, answer := range []string{"", "\n", "no\n", "yes\n", "not stopped\n"} {
			typing(strings.NewReader(answer)).fails("nothing was done")
		}
		typing(strings.NewReader("stopped\n")).succeeds()
	}
}
