package sidecar

import (
	"bufio"
	"fmt"
	"net"
	"net/http"
	"testing"

	"tenure/internal/network/gate"
)

// HAProxy takes a redirect for a pass.
func TestTheHealthPortRefusesWhateverItDoesNotServe(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	s := new(sidecar)
	s.keepers.Store("/db/orders", new(keeper))
	server := s.healthServer()
	go server.Serve(gate.New(listener))
	defer server.Close()
	for _, request := range []string{
		"GET /primary//db/orders", "GET /primary/db/./orders", "GET /primary/a/../b", "GET /primary", "GET /replica", "GET /primary/", "GET /", "OPTIONS *", "HEAD /leader",
	} {
		conn, err := net.Dial("tcp", listener.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		fmt.Fprint(conn, request, " HTTP/1.0\r\n\r\n")
		if answer, err := http.ReadResponse(bufio.NewReader(conn), nil); err != nil || answer.StatusCode != http.StatusServiceUnavailable {
			t.Errorf("%s gives %v: %v", request, answer, err)
		}
		conn.Close()
	}
}
