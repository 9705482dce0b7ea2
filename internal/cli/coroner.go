package cli

import (
	"context"
	"fmt"
	"syscall"

	"tenure/client"
	"tenure/internal/coroner"
)

// coronerCommand is what a client.Node runs beside its process.
type coronerCommand struct{}

func (coronerCommand) Run(p *program) error {
	withstand(stopSignals...) // A service manager sends them to whatever a crash has left.
	withstand(syscall.SIGPIPE)
	will, err := coroner.Await[client.Will](p.stdin)
	if err != nil {
		return fmt.Errorf("the coroner has no proof of a death: %w", err)
	}
	if err := will.ReleaseAll(context.Background()); err != nil {
		return fmt.Errorf("node %s is dead, and its leases will have to run out: %w", will.Node, err)
	}
	p.say("tenure: node %s is dead, and its leases have been released", will.Node)
	return nil
}
