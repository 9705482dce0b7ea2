package database

import (
	"errors"
	"strings"
	"testing"

	"tenure/client"
)

func TestWhatEachReplicaIsAdmittedFor(t *testing.T) {
	terms, quorum := Terms{Node: "a", Shard: "orders", RenamedFrom: "sales"}, client.Quorum{Members: []string{"a", "b", "c"}, Copies: 2}
	led := func(shard string, epoch uint64) Observation {
		return Observation{Data: Led, Shard: shard, Reach: client.Position{Epoch: epoch}}
	}
	forked, flawed := led("orders", 5), led("orders", 5)
	forked.Fork, flawed.Flaw = errors.New("promoted by hand"), errors.New("set fsync")
	purposes := []string{ToDemote: "demote", ToRead: "read", ToStand: "stand", ToLead: "lead", ToFollow: "follow", ToCopy: "copy", ToRebuild: "rebuild"}
	const all = "demote read stand lead follow copy rebuild"
	for name, test := range map[string]struct {
		seen   Observation
		quorum client.Quorum
		want   string
	}{
		"this shard's":          {led("orders", 5), quorum, all},
		"under its former name": {led("sales", 5), quorum, all},
		"empty":                 {Observation{Data: Empty}, quorum, all},
		"unknown":               {Observation{}, quorum, ""},
		"another shard's":       {led("carts", 5), quorum, ""},
		"from before Tenure":    {Observation{Data: Unled}, quorum, "demote read stand lead follow rebuild"},
		"of a later reign":      {led("orders", 8), quorum, "demote read stand"},
		"forked":                {forked, quorum, "demote copy rebuild"},
		"set up wrongly":        {flawed, quorum, "demote read follow copy rebuild"},
		"no member":             {led("orders", 5), client.Quorum{Members: []string{"b", "c", "d"}, Copies: 2}, "demote read follow copy rebuild"},
		"one of three copies":   {led("orders", 5), client.Quorum{Members: quorum.Members, Copies: 3}, "demote read follow copy rebuild"},
	} {
		var admitted []string
		for purpose := ToDemote; purpose <= ToRebuild; purpose++ {
			if terms.Admit(Act{Purpose: purpose, Token: 7, Quorum: test.quorum}, test.seen) == nil {
				admitted = append(admitted, purposes[purpose])
			}
		}
		if got := strings.Join(admitted, " "); got != test.want {
			t.Errorf("a replica that is %s may %q, want %q", name, got, test.want)
		}
	}
}
