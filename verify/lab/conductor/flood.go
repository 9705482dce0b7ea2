package conductor

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"tenure/verify/lab/cluster"
	"tenure/verify/lab/process"
	"tenure/verify/lab/system"
)

// flood starts a process that floods a server. Lifting it fails if the server's health check was late meanwhile.
func (c *Conductor) flood(ctx context.Context, e *event, s *cluster.Server, lift *sequel) error {
	flooder, can := c.rig.System.(system.Flooder)
	if !can {
		return errors.New("this system has no floods")
	}
	cmd, err := flooder.Flood(e.How, s.Server)
	if err != nil {
		return err
	}
	var said strings.Builder
	cmd.Stdout, cmd.Stderr = &said, &said
	p, err := process.Start(cmd, c.FloodCores)
	if err != nil {
		return err
	}
	probing, stop := context.WithCancel(ctx)
	unanswered := make(chan time.Duration, 1)
	go func() { unanswered <- flooder.ProbeHealth(probing, s.Server) }()
	lift.add(func() error {
		longest := <-unanswered
		state := p.Wait()
		report := fmt.Sprintf("the flood of %s %s; its health check took at most %v", s.Name, strings.TrimSpace(said.String()), longest.Round(time.Millisecond))
		if state.ExitCode() > 0 || longest > c.rig.Plan.Pass.WaitMax {
			return errors.New(report)
		}
		c.rig.Remark("%s: %s", e.Label(), report)
		return nil
	})
	lift.then(stop)
	lift.then(p.Terminate)
	return nil
}
