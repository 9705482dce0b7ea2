//go:build linux

// Command failover puts tenure-postgres through faults, as an application behind HAProxy sees them. It runs as root,
// from the top of the repository, on a loopback network of its own:
//
//	apt-get install postgresql-15 haproxy nftables iproute2 patroni python3-etcd python3-idna etcd-server
//	go run ./verify/failover         # how long commits stop, beside Patroni
//	go run ./verify/failover soak    # an hour of pgbench, with faults and administration
//	go run ./verify/failover many    # twenty databases on one Tenure
//
// Two more have Patroni use Tenure in place of etcd:
//
//	go run ./verify/failover patroni-swap
//	go run ./verify/failover patroni-move
//
// Each fails if an acknowledged row is missing at the end.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"os/signal"
	"syscall"
	"time"

	"github.com/alecthomas/kong"
)

type commands struct {
	Time timing `cmd:"" default:"withargs" help:"Time each fault, under tenure-postgres and under Patroni."`
	Soak soak   `cmd:"" help:"Adopt a pgbench database, and run it under random faults and administration."`
	Many many   `cmd:"" help:"Strike some of many databases on one Tenure, and see that the rest do not notice."`

	PatroniSwap patroniSwap `cmd:"" help:"Keep Patroni on Tenure while its leader loses power and all its servers are replaced."`
	PatroniMove patroniMove `cmd:"" help:"Move a running Patroni cluster from etcd to Tenure."`
}

// isolated, in the environment, says that we have a network namespace of our own.
const isolated = "FAILOVER_ISOLATED"

func main() {
	parsed := kong.Parse(&commands{}, kong.Name("failover"))
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	if os.Getenv(isolated) == "" {
		parsed.FatalIfErrorf(isolate(ctx))
		return
	}
	parsed.FatalIfErrorf(complete(exec.Command("ip", "link", "set", "lo", "up")))
	parsed.BindTo(ctx, (*context.Context)(nil))
	parsed.FatalIfErrorf(parsed.Run())
}

// isolate builds the programs, which may need the real network, and runs this one again without it.
func isolate(ctx context.Context) error {
	if err := complete(exec.CommandContext(ctx, "go", "build", "-o", "bin/", "./cmd/tenure", "./cmd/tenure-postgres")); err != nil {
		return err
	}
	cmd := exec.CommandContext(ctx, "/proc/self/exe", os.Args[1:]...)
	cmd.Env = append(os.Environ(), isolated+"=1")
	cmd.Stdout, cmd.Stderr = os.Stdout, os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET, Unshareflags: syscall.CLONE_NEWNS}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd.Run()
}

// patience bounds every wait.
const patience = 2 * time.Minute

func eventually(ctx context.Context, what string, happened func() bool) error {
	for began := time.Now(); !happened(); time.Sleep(50 * time.Millisecond) {
		if ctx.Err() != nil || time.Since(began) > patience {
			return errors.Join(context.Cause(ctx), fmt.Errorf("gave up waiting for %s", what))
		}
	}
	return nil
}

// inOrder stops at the first step that fails.
func inOrder(steps ...func() error) error {
	for _, step := range steps {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}
