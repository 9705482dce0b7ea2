//go:build linux

// Command failover puts Patroni on Tenure, through etcd's API, and plays a story of faults while an application writes to its three
// PostgreSQL servers (fleet.go, move.go and restore.go). It runs as root, from the top of the repository:
//
//	make failover FLAGS=patroni-swap
//
// verify/databases compares Patroni with the driver of `tenure hold`.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

type commands struct {
	PatroniSwap patroniSwap `cmd:"" help:"Keep Patroni on Tenure while its leader loses power and all its servers are replaced."`
	PatroniSick patroniSick `cmd:"" help:"Keep Patroni on Tenure, and have it fail over, while the server that it uses is sick."`
	PatroniMove patroniMove `cmd:"" help:"Move a running Patroni cluster from etcd to Tenure, with each fault before each step."`

	PatroniRestore patroniRestore `cmd:"" help:"Show the rows that Patroni loses if Tenure is restored without the manual's steps."`
}

func main() {
	parsed := kong.Parse(&commands{})
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	parsed.BindTo(ctx, (*context.Context)(nil))
	parsed.FatalIfErrorf(parsed.Run())
}

// patience bounds every wait.
const patience = 2 * time.Minute

func eventually(ctx context.Context, what string, happened func() bool) error {
	for began := time.Now(); !happened(); time.Sleep(50 * time.Millisecond) {
		if ctx.Err() != nil || time.Since(began) > patience {
			return errors.Join(ctx.Err(), fmt.Errorf("gave up waiting for %s", what))
		}
	}
	return nil
}
