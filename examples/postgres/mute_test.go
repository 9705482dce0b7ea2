//go:build linux

package main

import (
	"net"
	"os"
	"strings"
	"testing"
)

// Whoever can listen at a dead member's address must not be able to promise for it.
func TestAnAnnouncedPromiseIsBelievedOnlyOfAMember(t *testing.T) {
	t.Chdir(t.TempDir())
	withKey := func(key string) *node {
		n := &node{Bin: t.TempDir()}
		if err := os.WriteFile(n.Bin+"/pg_controldata", []byte("#!/bin/sh\necho 'Mock authentication nonce: "+key+"'"), 0o700); err != nil {
			t.Fatal(err)
		}
		return n
	}
	member, holder, stranger := withKey("aa"), withKey("aa"), withKey("bb")
	free, err := net.Listen("tcp", "127.83.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	member.Address = free.Addr().String()
	free.Close()
	if err := save(charterFile, charter{Shard: "orders"}); err != nil {
		t.Fatal(err)
	}
	stop, err := member.announce(t.Context(), promise{Token: 7})
	if err != nil {
		t.Fatal(err)
	}
	defer stop()

	if text, err := holder.announced(t.Context(), member.Address); err != nil || !strings.Contains(text, `"token":7`) {
		t.Errorf("a member is told %q, %v", text, err)
	}
	if text, err := stranger.announced(t.Context(), member.Address); err == nil {
		t.Errorf("another database believes %q", text)
	}
	if err := save(charterFile, charter{Shard: "other"}); err != nil {
		t.Fatal(err)
	}
	if text, err := holder.announced(t.Context(), member.Address); err == nil {
		t.Errorf("a node with another charter believes %q", text)
	}
}
