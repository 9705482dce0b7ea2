package state

import (
	"errors"
	"strings"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/encoding/protowire"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/core/wire"
)

func TestAnEntryThatIsNotWhollyUnderstoodIsNotApplied(t *testing.T) {
	ofAnotherBuild := func(call *pb.Call, rules uint32) *wire.Batch {
		return &wire.Batch{Schema: wire.Schema + 1, Rules: rules, Commands: []*wire.Command{{Kind: &wire.Command_Call{Call: call}}}}
	}
	put := &pb.PutRequest{Key: "k"}
	put.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 999, protowire.VarintType), 1))
	for words, batch := range map[string]*wire.Batch{
		"field 999 of tenure.v1.PutRequest": ofAnotherBuild(pb.CallOf(put), wire.Rules),
		"value 99 of":                       ofAnotherBuild(pb.CallOf(&pb.RebalanceRequest{Mode: 99}), wire.Rules),
		"goes by rules":                     ofAnotherBuild(pb.CallOf(&pb.PutRequest{}), wire.Rules+1),
		"":                                  ofAnotherBuild(pb.CallOf(&pb.PutRequest{}), wire.Rules),
	} {
		_, m := foundedMemory(t)
		_, err := m.Apply(0, &raftpb.Entry{Index: new(uint64(2)), Term: new(uint64(2)), Data: wire.Encode(batch)}, false)
		refused := errors.Is(err, wire.ErrVersion) && !errors.Is(err, ErrCorrupt) && strings.Contains(err.Error(), words)
		if refused != (words != "") || refused != (m.Applied.Index == 1) {
			t.Errorf("want %q; entry %d is applied: %v", words, m.Applied.Index, err)
		}
	}
}

func TestAStateOfALaterVersionIsNotTakenForDamage(t *testing.T) {
	disk, _ := foundedMemory(t)
	disk.Set(membershipKey, wire.Encode(membership.Founded(&pb.Configuration{Version: wire.Version + 1})))
	disk.Set([]byte(shardPrefix+"s"), []byte("a later layout"))
	if _, err := Load(disk); !errors.Is(err, wire.ErrVersion) || errors.Is(err, ErrCorrupt) {
		t.Error(err)
	}
}

func TestALossThatWasAcceptedAtVersion8RaisesEtcdsRevisionAtTheUpgrade(t *testing.T) {
	const acceptedAt = 1_000_000
	disk, m := foundedMemory(t)
	apply := func(kind raftpb.EntryType, data []byte) {
		_, err := m.Apply(0, &raftpb.Entry{Type: &kind, Index: new(m.Applied.Index + 1), Term: new(uint64(2)), Data: data}, false)
		must(t, err)
	}
	accept := &wire.Command{Kind: &wire.Command_AcceptLoss{AcceptLoss: &wire.AcceptLoss{Revision: acceptedAt}}}
	apply(raftpb.EntryNormal, wire.Encode(&wire.Batch{Rules: wire.RulesAt(8), Commands: []*wire.Command{accept}}))
	upgrade := m.Members.Step(wire.Step_UPGRADE)
	upgrade.Version = wire.Oldest
	apply(raftpb.EntryConfChangeV2, wire.Encode(ConfChange(upgrade)))
	apply(raftpb.EntryConfChangeV2, wire.Encode(ConfChange(m.Members.NextEpoch(acceptedAt))))
	u := m.TakeUpdate()
	_, err := NewStorer().Store(disk, u)
	must(t, err)
	if m.Keyspace.Stored(0, m.Applied.Index); m.Keyspace.Revision() < acceptedAt {
		t.Errorf("etcd's revision is %d", m.Keyspace.Revision())
	}
}

func foundedMemory(t *testing.T) (Writer, *Memory) {
	disk := mapStore{}
	must(t, Found(disk, &pb.Configuration{ClusterId: "ours", Number: 1, Servers: voters(1, 2, 3)}))
	m, err := Load(disk)
	must(t, err)
	return disk, m
}
