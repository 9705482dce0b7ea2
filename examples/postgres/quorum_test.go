//go:build linux

package main

import (
	"slices"
	"strings"
	"testing"
)

func TestEachStandbyIsCountedUnderTheAliasAndKnownByItsSpelling(t *testing.T) {
	standbys, addresses := newAlias(), []string{"b:1", "c:1", "a:1"}
	names := map[alias]bool{}
	for i, address := range addresses {
		name := (&node{Address: address, Peers: slices.Delete(slices.Clone(addresses), i, i+1)}).spell(standbys)
		if names[name] || !name.isSpelled() || !strings.EqualFold(string(name), string(standbys)) {
			t.Errorf("%s spells %s as %s, and the others as %v", address, standbys, name, names)
		}
		names[name] = true
		if p := (primary{address: "127.0.0.4:1", token: 7}); !following(p, name).follows(p) || !following(p, name).outlastsRestart() {
			t.Errorf("as %s it is not known to follow", name)
		}
	}
	if standbys.isSpelled() || alias(standbys.standIn()).isSpelled() {
		t.Error("the stand-in, or the standbys of an older version, would end each other's connections")
	}
}
