//go:build linux

package main

import (
	"context"
	"errors"
	"net"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"tenure/internal/lookup"
)

type deadNameServers struct{ lookup.Service }

func (deadNameServers) LookupHost(context.Context, string) ([]string, error) {
	return nil, errors.New("no answer")
}

func TestWithoutNameServersAHookUsesTheAddressesThatRunHasSaved(t *testing.T) {
	t.Chdir(t.TempDir())
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go refuse(conn, &pgproto3.ErrorResponse{Severity: "FATAL", Message: "you have reached a"})
		}
	}()
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	a, b := "a.test:"+port, "b.test:"+port
	if err := save(addressesFile, map[string][]string{"a.test": {"127.0.0.1"}, "b.test": {"127.0.0.2", "127.0.0.1"}}); err != nil {
		t.Fatal(err)
	}
	defer func(was *lookup.Resolver) { lookup.System = was }(lookup.System)
	lookup.System = lookup.New(deadNameServers{}, 0)
	lookup.System.Load(addressesFile)

	if _, err := logIn(t.Context(), conninfo(a)); err == nil || !strings.Contains(err.Error(), "you have reached a") {
		t.Errorf("the login ended with %v", err)
	}
	if r := copying(b); !strings.Contains(string(r), "host=b.test,b.test hostaddr=127.0.0.1,127.0.0.2 ") {
		t.Errorf("a standby is told:\n%s", r)
	}
	if err := save(charterFile, charter{Members: []string{a, b}}); err != nil {
		t.Fatal(err)
	}
	if _, err := dial(t.Context(), b); err == nil || !strings.Contains(err.Error(), "but so is "+a) {
		t.Errorf("a has the address that b had, and the dial of b ended with %v", err)
	}
}
