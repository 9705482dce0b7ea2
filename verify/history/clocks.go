package history

import (
	"fmt"
	"strings"
	"time"
)

// Clocks says how far ahead of some one clock each machine's was, by [Origin.Machine]. Among hundreds of
// machines a few are far out. An allowance wide enough for those would hide a short overlap of two holders
// on all the rest, so it is better to measure them.
type Clocks map[string]time.Duration

// ParseClocks reads lines such as "part-21 -149ms".
func ParseClocks(text string) (Clocks, error) {
	clocks := Clocks{}
	for line := range strings.Lines(text) {
		machine, word, _ := strings.Cut(strings.TrimSpace(line), " ")
		ahead, err := time.ParseDuration(word)
		if err != nil {
			return nil, fmt.Errorf("%q is not a machine and a duration", line)
		}
		clocks[machine] = ahead
	}
	return clocks, nil
}

// correct wants every machine's clock or none, since one that was left out would seem to be true.
func (c Clocks) correct(parts []*part) error {
	for _, p := range parts {
		if len(p.Origins) == 0 {
			continue
		}
		ahead, measured := c[p.Origins[0].Machine]
		if !measured {
			return fmt.Errorf("the clock of %s is not among those measured", p.Origins[0].Machine)
		}
		p.setBack(func(Time) time.Duration { return ahead })
	}
	return nil
}

// setBack moves every reading of the part's clock.
func (p *part) setBack(by func(Time) time.Duration) {
	move(p.ops, by, func(o *Op) []*Time { return []*Time{&o.Due, &o.Sent, &o.Attempt, &o.Ended} })
	move(p.Folds, by, func(f *Fold) []*Time { return []*Time{&f.From, &f.To} })
	move(p.Marks, by, func(n *Mark) []*Time {
		if n.Phase == Began || n.Phase == Ended {
			return nil // These were agreed on beforehand, and not read.
		}
		return []*Time{&n.At}
	})
	move(p.NodeChanges, by, func(n *NodeChange) []*Time { return []*Time{&n.At} })
	move(p.ServerChanges, by, func(n *ServerChange) []*Time { return []*Time{&n.At} })
	move(p.Steps, by, func(n *Step) []*Time { return []*Time{&n.At} })
	move(p.Statuses, by, func(n *Status) []*Time { return []*Time{&n.At} })
	move(p.Configurations, by, func(n *Configuration) []*Time { return []*Time{&n.At} })
	move(p.Gauges, by, func(n *Gauge) []*Time { return []*Time{&n.At} })
	move(p.Usages, by, func(n *Usage) []*Time { return []*Time{&n.At} })
	move(p.Routers, by, func(n *Router) []*Time { return []*Time{&n.Started} })
	move(p.Stalls, by, func(n *Stall) []*Time { return []*Time{&n.At} })
	move(p.Elections, by, func(n *Election) []*Time { return []*Time{&n.At} })
	move(p.Treatments, by, func(n *Treatment) []*Time { return []*Time{&n.At} })
	move(p.Allowances, by, func(n *Allowance) []*Time { return []*Time{&n.At} })
	move(p.Skips, by, func(n *Skip) []*Time { return []*Time{&n.At} })
}

func move[T any](all []T, by func(Time) time.Duration, times func(*T) []*Time) {
	for i := range all {
		for _, t := range times(&all[i]) {
			if *t != 0 && *t != Never { // Those are no readings.
				*t -= by(*t)
			}
		}
	}
}
