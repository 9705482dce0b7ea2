package operator

import (
	"context"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// server returns the nth server, named sn, at the address 10.0.0.n:7400.
func server(n uint64) *pb.Server {
	return &pb.Server{Id: n, Name: fmt.Sprint("s", n), Address: fmt.Sprintf("10.0.0.%d:7400", n), Role: pb.Voter}
}

func servers(ns ...uint64) (all []*pb.Server) {
	for _, n := range ns {
		all = append(all, server(n))
	}
	return all
}

func found(n uint64, stage pb.Description_Stage, config *pb.Configuration) Finding {
	return Finding{Address: server(n).Address, Description: &pb.Description{Server: server(n), Stage: stage, Configuration: config, Build: &pb.Build{Oldest: 8, Newest: 8}}}
}

func spare(n uint64) Finding { return found(n, pb.Description_SPARE, nil) }

func TestPlanFounding(t *testing.T) {
	first, _, _ := planFounding([]Finding{spare(1), spare(2), spare(3)})
	other, _, _ := planFounding([]Finding{spare(3), spare(4), spare(5)})
	later := &pb.Configuration{ClusterId: first.ClusterId, Number: 4, Servers: servers(1, 2, 4)}
	reserved := func(n uint64) Finding { return found(n, pb.Description_JOINING, first) }
	member := func(n uint64, c *pb.Configuration) Finding { return found(n, pb.Description_MEMBER, c) }
	but := func(f Finding, change func(*Finding)) Finding { change(&f); return f }
	wiped := func(n uint64) Finding { return but(spare(n), func(f *Finding) { f.Server.Id += 100 }) }

	for name, c := range map[string]struct {
		found []Finding
		want  string // The ids to start, or part of the refusal.
	}{
		"spares in any order":       {[]Finding{spare(3), spare(1), spare(2)}, "[3 1 2]"},
		"interrupted in reserving":  {[]Finding{reserved(1), spare(2), spare(3)}, "[1 2 3]"},
		"interrupted in founding":   {[]Finding{member(1, first), reserved(2), reserved(3)}, "[2 3]"},
		"repeated":                  {[]Finding{member(1, first), member(2, first), member(3, first)}, "[]"},
		"repeated after a reshape":  {[]Finding{member(1, later), member(2, first), member(4, later)}, "[]"},
		"one wiped since":           {[]Finding{reserved(1), wiped(2), spare(3)}, "[1 3]"},
		"one restored since":        {[]Finding{member(1, first), member(2, first), but(wiped(3), func(f *Finding) { f.Backup = "b" })}, "nothing is restored"},
		"the same after a reshape":  {[]Finding{member(1, later), member(2, later), but(wiped(4), func(f *Finding) { f.Backup = "b" })}, "nothing is restored"},
		"two wiped since":           {[]Finding{reserved(1), wiped(2), wiped(3)}, "only 1 of the 3 founders"},
		"a different list":          {[]Finding{reserved(1), spare(2), spare(4)}, "already belongs to cluster"},
		"a longer list":             {[]Finding{reserved(1), spare(2), spare(3), spare(4)}, "already belongs to cluster"},
		"one that has been removed": {[]Finding{member(1, later), member(2, later), member(3, first)}, "already belongs to cluster"},
		"two clusters":              {[]Finding{reserved(1), spare(2), member(3, other)}, "to cluster " + other.ClusterId},
		"one server twice":          {[]Finding{spare(1), spare(2), but(spare(1), func(f *Finding) { f.Address = "alias:7400" })}, "the same server"},
		"one name twice":            {[]Finding{spare(1), spare(2), but(spare(3), func(f *Finding) { f.Server.Name = "s1" })}, "both named s1"},
		"one name in capitals":      {[]Finding{spare(1), spare(2), but(spare(3), func(f *Finding) { f.Server.Name = "S1" })}, "differ only in case"},
		"one of another format":     {[]Finding{spare(1), spare(2), but(spare(3), func(f *Finding) { f.Build = nil })}, "cannot be mixed"},
		"one named as localhost":    {[]Finding{spare(1), spare(2), but(spare(3), func(f *Finding) { f.Address, f.Server.Address = "localhost:7400", ":7400" })}, "on their own machines"},
		"one restored":              {[]Finding{spare(1), spare(2), but(spare(3), func(f *Finding) { f.Backup = "b" })}, "different states"},
		"one with data set aside":   {[]Finding{spare(1), spare(2), but(spare(3), func(f *Finding) { f.Asides = []*pb.Aside{{}} })}, "s3 has set aside"},
		"one silent":                {[]Finding{spare(1), spare(2), {Address: "far:7400", Err: errors.New("refused")}}, "far:7400 does not answer"},
	} {
		config, founders, err := planFounding(c.found)
		got := fmt.Sprint(err)
		if err == nil {
			var ids []uint64
			for _, f := range founders {
				ids = append(ids, f.Server.Id)
			}
			if got = fmt.Sprint(ids); config.ClusterId != first.ClusterId {
				t.Errorf("%s: a second cluster, %s", name, config.ClusterId)
			}
		}
		if !strings.Contains(got, c.want) {
			t.Errorf("%s: got %s, want %s", name, got, c.want)
		}
	}
}

func TestRestoredClustersAreNumberedApart(t *testing.T) {
	plan := func(ids ...uint64) (*pb.Configuration, []Finding) {
		var all []Finding
		for _, id := range ids {
			all = append(all, spare(id))
			all[len(all)-1].Backup = "digest"
		}
		config, founders, err := planFounding(all)
		if err != nil {
			t.Fatal(err)
		}
		return config, founders
	}
	first, founders := plan(1, 2, 3)
	raced, _ := plan(3, 2, 1)
	second, _ := plan(4, 5, 6)
	const configurations = 1_000_000
	if low, high := min(first.Number, second.Number), max(first.Number, second.Number); low < configurations || high-low < configurations {
		t.Errorf("two restores of one backup begin at %d and %d", low, high)
	}
	if raced.Number != first.Number {
		t.Errorf("two operators would begin at %d and %d", first.Number, raced.Number)
	}
	founders[0] = found(1, pb.Description_JOINING, first)
	if resumed, left, err := planFounding(founders); resumed != first || len(left) != 3 {
		t.Errorf("an init that was interrupted goes on with %v, and starts %d (%v)", resumed, len(left), err)
	}
}

// Replacing s1 with s4 comes to the same voters before, during and after the change, so it can be repeated.
// The change may end before the request arrives, and that makes no configuration for if_config to catch.
func TestAnEditInTheLastPhaseOfAChangeDoesNotUndoIt(t *testing.T) {
	three, five := servers(1, 2, 3), servers(1, 2, 3, 4, 5)
	history := &pb.HistoryResponse{
		Changes:        []*pb.Change{{Phase: pb.Change_LEAVING, From: three, To: five}},
		Configurations: []*pb.Configuration{{Number: 1, Servers: three}, {Number: 4, Servers: five}},
	}
	got, _, err := Edit{Remove: []string{"s1"}, Add: []string{server(6).Address}}.apply(history)
	if !slices.Equal(got, Addresses(servers(2, 3, 4, 5, 6))) {
		t.Errorf("it comes to %v: %v", got, err)
	}
}

func TestAnEditComesToTheSameVotersEachTime(t *testing.T) {
	edit, want := Edit{Remove: []string{"s1"}, Add: []string{server(4).Address}}, Addresses(servers(2, 3, 4))
	history := func(change *pb.Change, configs ...[]*pb.Server) *pb.HistoryResponse {
		h := &pb.HistoryResponse{Changes: []*pb.Change{change}}
		for i, c := range configs {
			h.Configurations = append(h.Configurations, &pb.Configuration{Number: uint64(i + 1), Servers: c})
		}
		return h
	}
	before, reborn := servers(1, 2, 3), server(2)
	reborn.Id, reborn.Role = 102, pb.Learner
	for when, h := range map[string]*pb.HistoryResponse{
		"before":          history(nil, before),
		"during a repair": history(&pb.Change{Phase: pb.Change_CATCHING_UP, From: before, Repair: true}, before, append(servers(1, 2, 3), reborn)),
		"while joint":     history(&pb.Change{Phase: pb.Change_JOINT, From: before}, before, servers(1, 2, 3, 4)),
		"while leaving":   history(&pb.Change{Phase: pb.Change_LEAVING, From: before}, before, servers(2, 3, 4)),
		"after":           history(&pb.Change{Phase: pb.Change_DONE, From: before}, before, servers(2, 3, 4)),
	} {
		if got, from, err := edit.apply(h); !slices.Equal(got, want) || from != uint64(len(h.Configurations)) {
			t.Errorf("%s: %v from configuration %d: %v", when, got, from, err)
		}
	}
	if _, _, err := (Edit{Remove: []string{"s9"}}).apply(history(nil, before)); err == nil {
		t.Error("removing a server that there never was counted as done")
	}
	if got, _, err := edit.apply(history(nil, servers(1, 2, 3, 4, 5))); err == nil {
		t.Errorf("replacing s1 with one that is a voter already came to %v", got)
	}
	edit.Add = []string{server(5).Address}
	if got, _, err := edit.apply(history(nil, before, servers(2, 3, 4))); err == nil {
		t.Errorf("replacing s1 a second time, with another server, came to %v", got)
	}
}

// A slowFounder's disk finishes while it is being asked for the third time.
type slowFounder struct {
	pb.UnimplementedClusterServiceServer
	asked int
}

func (f *slowFounder) Found(context.Context, *pb.FoundRequest) (*pb.FoundResponse, error) {
	f.asked++
	if f.asked < 3 {
		return nil, pb.Refuse(pb.Reason_OUTCOME_UNKNOWN, "the server's disk has not finished; ask again").After(time.Millisecond)
	}
	return &pb.FoundResponse{}, nil
}

func TestAFounderWithASlowDiskIsAskedAgain(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	founder := grpc.NewServer()
	pb.RegisterClusterServiceServer(founder, &slowFounder{})
	go founder.Serve(listener)
	defer founder.Stop()
	address := listener.Addr().String()
	o, err := Dial(client.Cluster{Servers: []string{address}}, time.Minute)
	if err != nil {
		t.Fatal(err)
	}
	defer o.Close()
	if _, err := callAt(t.Context(), o, address, pb.ClusterServiceClient.Found, &pb.FoundRequest{}); err != nil {
		t.Error(err)
	}
}

// A contestedLeader makes the first change that it is asked for, and loses the answer. Another operator changes the cluster
// just before each of the first two requests arrives.
type contestedLeader struct {
	pb.UnimplementedClusterServiceServer
	self *pb.Server

	mu           sync.Mutex
	config       uint64
	asked, begun int
}

func (l *contestedLeader) configuration() *pb.Configuration {
	l.mu.Lock()
	defer l.mu.Unlock()
	return &pb.Configuration{ClusterId: "ours", Number: l.config, Servers: []*pb.Server{l.self}}
}

func (l *contestedLeader) Describe(context.Context, *pb.DescribeRequest) (*pb.Description, error) {
	return &pb.Description{Server: l.self, Stage: pb.Description_MEMBER, Configuration: l.configuration(), Leader: l.self.Name}, nil
}

func (l *contestedLeader) Status(context.Context, *pb.StatusRequest) (*pb.StatusResponse, error) {
	return &pb.StatusResponse{Config: l.configuration().Number}, nil
}

func (l *contestedLeader) History(context.Context, *pb.HistoryRequest) (*pb.HistoryResponse, error) {
	return &pb.HistoryResponse{Configurations: []*pb.Configuration{l.configuration()}}, nil
}

func (l *contestedLeader) Reshape(_ context.Context, r *pb.ReshapeRequest) (*pb.ReshapeResponse, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.asked++; l.asked <= 2 {
		l.config++
	}
	if r.IfConfig != 0 && r.IfConfig != l.config {
		return nil, pb.Refuse(pb.Reason_CONFLICT, "the configuration has changed")
	}
	l.config += 2 // It begins, and is cancelled.
	if l.begun++; l.begun == 1 {
		return nil, pb.Refuse(pb.Reason_OUTCOME_UNKNOWN, "the answer is lost").After(time.Millisecond)
	}
	return &pb.ReshapeResponse{}, nil
}

func TestAReshapeWhoseAnswerIsLostBeginsOnlyOnce(t *testing.T) {
	voters := Addresses(servers(2, 3))
	for name, ask := range map[string]func(*Operator) (*pb.ReshapeResponse, error){
		"reshape": func(o *Operator) (*pb.ReshapeResponse, error) {
			return o.Cluster.Reshape(t.Context(), &pb.ReshapeRequest{Voters: voters})
		},
		"add": func(o *Operator) (*pb.ReshapeResponse, error) {
			return o.Amend(t.Context(), Edit{Add: voters}, false, 0)
		},
	} {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		if err != nil {
			t.Fatal(err)
		}
		leader := &contestedLeader{self: &pb.Server{Id: 1, Name: "s1", Address: listener.Addr().String()}, config: 1}
		serving := grpc.NewServer()
		pb.RegisterClusterServiceServer(serving, leader)
		go serving.Serve(listener)
		defer serving.Stop()
		o, err := Dial(client.Cluster{Servers: []string{leader.self.Address}}, time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		defer o.Close()
		_, err = ask(o)
		leader.mu.Lock()
		if leader.begun != 1 || !errors.Is(err, client.ErrOutcomeUnknown) {
			t.Errorf("%s: it began %d changes, and ended with %v", name, leader.begun, err)
		}
		leader.mu.Unlock()
	}
}
