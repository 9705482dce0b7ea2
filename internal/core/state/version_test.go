package state

import (
	"errors"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/wire"
)

// novel gives a message a field that no build knows.
func novel[M proto.Message](m M) M {
	m.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	return m
}

// Nor may it pass for damage, or every server would set its data aside.
func refusedForVersion(t *testing.T, err error, words string) {
	t.Helper()
	if !errors.Is(err, wire.ErrVersion) || errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), words) {
		t.Errorf("got %v; want an error of version, with %q", err, words)
	}
}

func TestWhatIsNotUnderstoodIsNotSkipped(t *testing.T) {
	batch := func(cmd *wire.Command) proto.Message { return &wire.Batch{Commands: []*wire.Command{cmd}} }
	stand := pb.CallOf(&pb.StandRequest{Candidacies: []*pb.Candidacy{{Shard: "a"}, novel(&pb.Candidacy{Shard: "b"})}})
	for words, data := range map[string]proto.Message{
		"field 999 of tenure.wire.Batch":    novel(&wire.Batch{}),
		"field 999 of tenure.wire.Command":  batch(novel(&wire.Command{})),
		"field 999 of tenure.v1.Candidacy":  batch(&wire.Command{Kind: &wire.Command_Call{Call: stand}}),
		"value 99 of tenure.wire.Step.kind": ConfChange(&wire.Step{Kind: 99}),
		"the cluster is at version 99":      ConfChange(&wire.Step{Kind: wire.Step_UPGRADE, Config: 1, Version: 99}),
	} {
		s, kind := newServer(t), raftpb.EntryNormal
		if _, is := data.(*raftpb.ConfChangeV2); is {
			kind = raftpb.EntryConfChangeV2
		}
		_, err := s.Apply(0, &raftpb.Entry{Index: new(s.Applied.Index + 1), Type: &kind, Data: wire.Encode(data)}, false)
		refusedForVersion(t, err, words)
	}
}

func TestAStateOfALaterVersionIsNotLoaded(t *testing.T) {
	disk := founded(t)
	disk[nodePrefix+"n"] = string(wire.Encode(novel(&wire.Node{Name: "n"})))
	_, err := Load(disk)
	refusedForVersion(t, err, "field 999 of tenure.wire.Node")

	disk[nodePrefix+"n"] = "a layout to come"
	disk.Set(membershipKey, wire.Encode(membership.Founded(&pb.Configuration{Version: wire.Version + 1})))
	_, err = Load(disk)
	refusedForVersion(t, err, "the cluster is at version")
}
