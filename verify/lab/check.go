package lab

import (
	"context"
	"fmt"
	"os"
	"runtime/debug"
	"time"

	"tenure/verify/history"
	"tenure/verify/judge"
	"tenure/verify/lab/diary"
	"tenure/verify/report"
)

type checkCommand struct {
	Records    []string       `arg:"" name:"history" type:"path" help:"Directories that 'run', 'host' or 'fleet' wrote, or any above them."`
	ClockError *time.Duration `help:"How far each machine's wall clock may have been from true, in place of what the records state."`
	Clocks     string         `type:"existingfile" placeholder:"FILE" help:"How far ahead each machine's wall clock was measured to be, in lines such as 'part-21 -149ms'."`
	Diary      string         `type:"existingfile" placeholder:"FILE" help:"What befell servers that the lab did not start; see workloads/LAB.md."`
	Out        string         `type:"path" placeholder:"DIR" help:"Write report.json and report.html here."`
}

// Run gives up at once if it is interrupted, since the judge leaves nothing to clear up.
func (c *checkCommand) Run(ctx context.Context) error {
	judged := make(chan error, 1)
	go func() { judged <- c.judge() }()
	select {
	case err := <-judged:
		return err
	case <-ctx.Done():
		return errInterrupted
	}
}

// A record can fill gigabytes, but has no pointers, so it is cheap to collect often.
const judgeGCPercent = 30

func (c *checkCommand) judge() error {
	debug.SetGCPercent(judgeGCPercent)
	clocks, err := c.readClocks()
	if err != nil {
		return fmt.Errorf("%s: %w", c.Clocks, err)
	}
	record, err := clocks.Load(c.Records...)
	if err != nil {
		return err
	}
	if err := c.addDiary(record); err != nil {
		return fmt.Errorf("%s: %w", c.Diary, err)
	}
	for i := range record.Origins {
		if c.ClockError != nil {
			record.Origins[i].ClockError = *c.ClockError
		}
	}
	result := judge.Run(record)
	if c.Out != "" {
		if err := report.Write(c.Out, result); err != nil {
			return err
		}
	}
	report.Print(os.Stdout, result)
	return exitCode(report.ExitCode(result))
}

func (c *checkCommand) readClocks() (history.Clocks, error) {
	if c.Clocks == "" {
		return nil, nil
	}
	text, err := os.ReadFile(c.Clocks)
	if err != nil {
		return nil, err
	}
	return history.ParseClocks(string(text))
}

func (c *checkCommand) addDiary(record *history.Record) error {
	if c.Diary == "" {
		return nil
	}
	text, err := os.ReadFile(c.Diary)
	if err != nil {
		return err
	}
	return diary.Add(&record.Notes, string(text))
}
