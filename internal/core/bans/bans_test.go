package bans

import (
	"fmt"
	"testing"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/wire"
)

func certificate(role, name string, notBefore int64) *pb.Certificate {
	return &pb.Certificate{Role: role, Name: name, NotBeforeUnix: notBefore}
}

func TestABanCoversItsRoleAndNameAndSparesWhatIsNewer(t *testing.T) {
	l, _ := List{}.Apply(&pb.BanRequest{Role: "node", Name: "b", BeforeUnix: 100}, nil, 1)
	l, _ = l.Apply(&pb.BanRequest{Role: "node", Name: "a"}, nil, 1)
	lifted, _ := l.Apply(&pb.BanRequest{Role: "node", Name: "a", Undo: true}, nil, 1)
	for _, c := range []struct {
		certificate *pb.Certificate
		covered     bool
	}{
		{certificate("node", "a", 500), true}, {certificate("reader", "a", 500), false}, {certificate("node", "ab", 0), false},
		{certificate("node", "b", 99), true}, {certificate("node", "b", 100), false}, {nil, false},
	} {
		if l.Covers(c.certificate) != c.covered {
			t.Errorf("{%v} is covered: %v", c.certificate, !c.covered)
		}
	}
	if len(lifted.GetBans()) != 1 || lifted.Covers(certificate("node", "a", 500)) {
		t.Errorf("lifting a ban left %v", lifted)
	}
}

func TestSomeOperatorIsAlwaysLeft(t *testing.T) {
	ann, bob := certificate("operator", "ann", 100), certificate("operator", "bob", 100)
	var l List
	for _, step := range []struct {
		why     string
		by      *pb.Certificate
		request *pb.BanRequest
		want    pb.Reason
	}{
		{"her own", ann, &pb.BanRequest{Role: "operator", Name: "ann"}, pb.Reason_INVALID},
		{"her older ones", ann, &pb.BanRequest{Role: "operator", Name: "ann", BeforeUnix: 100}, 0},
		{"another's", ann, &pb.BanRequest{Role: "operator", Name: "bob"}, 0},
		{"his answer, sent at the same time", bob, &pb.BanRequest{Role: "operator", Name: "ann"}, pb.Reason_UNAUTHENTICATED},
		{"his own pardon", bob, &pb.BanRequest{Role: "operator", Name: "bob", Undo: true}, pb.Reason_UNAUTHENTICATED},
	} {
		var refusal *pb.Refusal
		if l, refusal = l.Apply(step.request, step.by, 1); refusal.GetReason() != step.want || l.Covers(ann) {
			t.Errorf("%s: refused with %v, and left %v", step.why, refusal, l)
		}
	}
}

func TestAFullListCanStillBeChangedAndShortened(t *testing.T) {
	l := List{&wire.Bans{}}
	for i := range maxBans {
		l.Bans.Bans = append(l.Bans.Bans, &pb.Ban{Role: "node", Name: fmt.Sprintf("%04d", i)})
	}
	for request, want := range map[*pb.BanRequest]pb.Reason{
		{Role: "node", Name: "more"}: pb.Reason_INVALID, {Role: "node", Name: "0007", BeforeUnix: 1}: 0, {Role: "node", Name: "0007", Undo: true}: 0,
		{Role: "node", Name: "007", Undo: true}: pb.Reason_NOT_FOUND,
	} {
		if _, refusal := l.Apply(request, nil, 1); refusal.GetReason() != want {
			t.Errorf("{%v} is refused with %v", request, refusal)
		}
	}
}

func TestABanOfAServerMustLeaveAMajorityOfBothTheOldVotersAndTheNew(t *testing.T) {
	l, _ := List{}.Apply(&pb.BanRequest{Role: "server", Name: "stolen"}, nil, 1)
	stolen, own := certificate("server", "stolen", 1), certificate("server", "own", 1)
	steady := &pb.Configuration{Servers: []*pb.Server{{Id: 1, Role: pb.Voter}, {Id: 2, Role: pb.Voter}, {Id: 3, Role: pb.Voter}}}
	changing := &pb.Configuration{Servers: []*pb.Server{
		{Id: 1, Role: pb.Voter, Leaving: true}, {Id: 2, Role: pb.Voter}, {Id: 3, Role: pb.Voter}, {Id: 4, Role: pb.Learner, Joining: true},
	}}
	for name, c := range map[string]struct {
		config  *pb.Configuration
		shown   map[uint64]*pb.Certificate
		allowed bool
	}{
		"nobody has it":           {steady, map[uint64]*pb.Certificate{1: own, 2: own}, true},
		"one has it":              {steady, map[uint64]*pb.Certificate{1: stolen, 2: own, 3: own}, true},
		"two share it":            {steady, map[uint64]*pb.Certificate{1: stolen, 2: stolen, 3: own}, false},
		"another is down":         {steady, map[uint64]*pb.Certificate{1: stolen, 2: own}, false},
		"the leaver has it":       {changing, map[uint64]*pb.Certificate{1: stolen, 2: own, 3: own}, true},
		"only the old would last": {changing, map[uint64]*pb.Certificate{1: own, 2: own, 3: stolen, 4: stolen}, false},
		"only the new would last": {changing, map[uint64]*pb.Certificate{1: stolen, 2: own, 3: stolen, 4: own}, false},
	} {
		if refusal := KeepMajority(l, c.config, c.shown); (refusal == nil) != c.allowed {
			t.Errorf("%s: %v", name, refusal)
		}
	}
}
