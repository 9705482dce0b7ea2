//go:build linux

package main

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"tenure/internal/lookup"
)

// addressesFile is how hooks, which are too brief to wait for a name server, get the addresses that `run` has been given.
// No later `run` reads it: the node may have moved, and would take whoever has its old address for itself.
const addressesFile = "addresses.json"

// shareAddresses returns once the members have been looked up, and keeps the file current until it is stopped.
func shareAddresses(ctx context.Context, members []string) (stop func()) {
	_ = os.Remove(addressesFile) // There may be none.
	stopSaving := lookup.System.Save(addressesFile, slog.Default())
	lookup.System.Prepare(members...)
	refresh := func() error {
		for _, member := range members {
			_, _ = lookup.System.Resolve(ctx, member) // Whoever dials it will complain.
		}
		return nil
	}
	_ = refresh()
	refreshing, cancel := context.WithCancel(ctx)
	go every(refreshing, answerTime, refresh)
	return func() { cancel(); stopSaving() }
}

// dial refuses a remembered address that another member's name has too. All members show one charter, so one that had been
// given another's old address would otherwise promise twice.
func dial(ctx context.Context, address string) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	conn, err := lookup.System.Dial(ctx, address)
	if err != nil {
		return nil, err
	}
	reached := conn.RemoteAddr().String()
	if ours, err := lookup.System.Last(address); err == nil && slices.Contains(ours, reached) {
		return conn, nil
	}
	var signed charter
	_ = load(charterFile, &signed) // Without it no session is made.
	for _, member := range signed.Members {
		if theirs, _ := lookup.System.Last(member); member != address && slices.Contains(theirs, reached) {
			conn.Close()
			return nil, fmt.Errorf("%s was at %s, but so is %s, and no name server says which is there now", address, reached, member)
		}
	}
	return conn, nil
}

// useDial leaves the look-up to dial.
func useDial(config *pgconn.Config) {
	config.LookupFunc = func(_ context.Context, host string) ([]string, error) { return []string{host}, nil }
	config.DialFunc = func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) }
}

func logIn(ctx context.Context, conninfo string) (*pgx.Conn, error) {
	config, err := pgx.ParseConfig(conninfo)
	if err != nil {
		return nil, err
	}
	useDial(&config.Config)
	return pgx.ConnectConfig(ctx, config)
}

// logInAt looks up no name.
func logInAt(ctx context.Context, config *pgx.ConnConfig, socket pgconn.DialFunc) (*pgx.Conn, error) {
	useDial(&config.Config)
	config.DialFunc = socket
	return pgx.ConnectConfig(ctx, config)
}

func connectWith(ctx context.Context, config *pgconn.Config) (*pgconn.PgConn, error) {
	useDial(config)
	return pgconn.ConnectConfig(ctx, config)
}

// An endpoint is a server's address, and perhaps the IP addresses that a standby has been given for it, with commas between.
type endpoint struct{ address, ips string }

// connect goes where the standby would, whatever the name leads to now.
func (e endpoint) connect(ctx context.Context, config *pgconn.Config) (*pgconn.PgConn, error) {
	if e.ips == "" {
		return connectWith(ctx, config)
	}
	config.LookupFunc = func(context.Context, string) ([]string, error) { return strings.Split(e.ips, ","), nil }
	return pgconn.ConnectConfig(ctx, config)
}

func listen(address string) (net.Listener, error) {
	found, _ := lookup.System.Last(address) // Without any, net looks, and complains.
	slices.Sort(found)                      // IPv4 comes first.
	return net.Listen("tcp", append(found, address)[0])
}

// whereIs gives libpq a host's addresses, and with each the name that TLS verifies.
func whereIs(host, separator string) string {
	ips := ipsOf(host)
	if len(ips) == 0 || ips[0] == host {
		return "host=" + host
	}
	return "host=" + strings.Repeat(host+",", len(ips)-1) + host + separator + "hostaddr=" + strings.Join(ips, ",")
}

func toolConninfo(address string) string {
	host, _, _ := net.SplitHostPort(address) // It has been connected to.
	return conninfo(address) + "&" + whereIs(host, "&")
}

// ipsOf is for PostgreSQL, which would itself wait for the name servers each time. The order is always the same.
func ipsOf(host string) []string {
	ctx, cancel := context.WithTimeout(context.Background(), answerTime)
	defer cancel()
	ips, _ := lookup.System.Host(ctx, host) // Without any, PostgreSQL is left to look, and to complain.
	slices.Sort(ips)
	return ips
}
