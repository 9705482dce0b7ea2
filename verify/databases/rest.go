//go:build linux

package main

import (
	"context"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/prometheus/procfs"
)

type restCommand struct {
	options
	For time.Duration `default:"30s" help:"How long to measure."`
}

// Run puts one replica of every shard on one machine, which therefore leads them all.
func (c *restCommand) Run(ctx context.Context) (err error) {
	s, err := newSite(c.options)
	if err != nil {
		return err
	}
	defer func() { err = s.close(err) }()
	m := s.machines[0]
	s.crowd(m)
	s.manager = unproxied{&tenure{site: s, noQuorum: true}}
	if err := s.start(ctx); err != nil {
		return err
	}
	time.Sleep(c.For / 2) // The promotions' garbage is collected meanwhile.
	before, _ := m.tenuresUse()
	time.Sleep(c.For)
	after, memory := m.tenuresUse()
	fmt.Printf("%d shards, all led: %.3f cores and %d MB, with shared pages counted once\n", c.Shards, (after-before)/c.For.Seconds(), memory/1e6)
	return s.whole(ctx)
}

// unproxied spares `tenure hold` the checks of a proxy, whose cost depends on how often that asks.
type unproxied struct{ *tenure }

func (unproxied) proxy() (string, error) {
	defaults, _, err := shippedProxy()
	return defaults + "listen none\n\tbind " + applicationHost + ":6399\n", err
}

// tenuresUse adds up the seconds of CPU and the bytes of `tenure hold`, its watchdog and whatever else it has started.
func (m *machine) tenuresUse() (seconds float64, memory uint64) {
	for _, pid := range m.pids() {
		if path, _ := os.Readlink(fmt.Sprintf("/proc/%d/exe", pid)); strings.HasPrefix(path, m.site.Program) {
			p, _ := procfs.NewProc(pid) // One that has ended counts for nothing.
			stat, _ := p.Stat()
			pages, _ := p.ProcSMapsRollup()
			seconds, memory = seconds+stat.CPUTime(), memory+pages.Pss
		}
	}
	return seconds, memory
}
