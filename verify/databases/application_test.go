//go:build linux

package main

import (
	"testing"
	"time"
)

func TestTwoPrimariesThatConfirmAreNoticed(t *testing.T) {
	s := &shard{name: "orders"}
	a, b := &replica{shard: s, machine: &machine{name: "a"}}, &replica{shard: s, machine: &machine{name: "b"}}
	write := func(by *replica, epoch uint64, sent, acked int64) confirmation {
		return confirmation{by: by, epoch: epoch, sent: time.Unix(sent, 0), acked: time.Unix(acked, 0)}
	}
	for name, c := range map[string]struct {
		writes []confirmation
		sound  bool
	}{
		"in turn":              {[]confirmation{write(a, 1, 1, 2), write(b, 2, 3, 4), write(a, 3, 5, 6)}, true},
		"a late answer":        {[]confirmation{write(a, 1, 1, 9), write(b, 2, 3, 4)}, true},
		"after its successor":  {[]confirmation{write(b, 2, 3, 4), write(a, 1, 5, 6), write(b, 2, 7, 8)}, false},
		"after a later holder": {[]confirmation{write(b, 3, 1, 2), write(a, 1, 3, 4), write(b, 2, 0, 9)}, false},
		"under one token":      {[]confirmation{write(a, 1, 1, 2), write(b, 1, 3, 4)}, false},
	} {
		if _, err := onePrimaryAtATime(c.writes); (err == nil) != c.sound {
			t.Errorf("%s: %v", name, err)
		}
	}
}
