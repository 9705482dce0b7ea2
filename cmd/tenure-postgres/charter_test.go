//go:build linux

package main

import (
	"errors"
	"testing"
)

func TestWhomACharterAdmits(t *testing.T) {
	members := []string{"a:1", "b:1", "c:1"}
	ours := charter{Shard: "orders", Database: 7, Members: members}
	for name, test := range map[string]struct {
		node charter
		want error
	}{
		"a member":                    {ours, nil},
		"a member with no data":       {charter{Shard: "orders", Database: 0, Members: members}, nil},
		"a member that was made anew": {charter{Shard: "orders", Database: 8, Members: members}, errStranger},
		"a fourth node":               {charter{Shard: "orders", Database: 7, Members: []string{"b:1", "c:1", "d:1"}}, errStranger},
		"a member of another shard":   {charter{Shard: "stock", Database: 7, Members: members}, errStranger},
	} {
		if err := ours.admit(test.node); !errors.Is(err, test.want) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestThereAreThreeDifferentMembers(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, peers := range [][]string{{"b:1"}, {"b:1", "b:1"}, {"a:1", "b:1"}, {"b:1", "c:1", "d:1"}} {
		if c, err := (&node{Name: "a", Address: "a:1", Peers: peers}).claimedCharter("orders"); err == nil {
			t.Errorf("peers %v make the charter %v", peers, c)
		}
	}
}
