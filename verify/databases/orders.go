//go:build linux

package main

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"time"

	"tenure/verify/rig"
)

// orders are stories in which an operator takes part. They are off by default, since the restore alone takes 90 s.
// See journal/proof/promises-checked.md.
var orders = map[string]func(blow) error{
	"can-stop":    blow.stopWhatMayStop,
	"never-zone":  blow.forbidAZone,
	"accept-loss": blow.acceptALoss,
	"restore":     blow.restoreBesideALaggard,
}

const (
	// replicaWait is how long a replica that does not answer is waited for, with some slack.
	replicaWait = 7 * time.Second
	// embargo is how long a restored cluster grants nothing.
	embargo = 61 * time.Second
	// copies is the quorum of every shard.
	copies = 2
)

func (b blow) tenure() *tenure { return b.manager.(*tenure) }

// withThirdLacking is withThirdBehind, and makes sure that the third has missed a confirmed write.
func (b blow) withThirdLacking(fault func() error) error {
	return b.withThirdBehind(func() error {
		since := time.Now()
		return inOrder(func() error {
			return eventually(b.ctx, func() error { return b.app.writeSince(b.primary.shard, since) })
		}, fault)
	})
}

// stopWhatMayStop asks about every set of machines, before and after a standby's database dies. In between it stops the primary's, which may stop.
func (b blow) stopWhatMayStop() error {
	asked := func(down *replica) func() error {
		// Tenure hears of a replica's death, and of its return, a moment late.
		return func() error { return eventually(b.ctx, func() error { return b.askAboutEverySet(down) }) }
	}
	return inOrder(
		asked(nil),
		func() error { halt(b.primary.machine); return b.app.awaitWrites(b.ctx) },
		func() error { return b.mend(b.ctx) },
		func() error {
			primary, err := b.primary.shard.primary(b.ctx)
			if err != nil {
				return err
			}
			standby := primary.others()[0]
			return inOrder(func() error { return b.kill(standby) }, asked(standby))
		},
	)
}

func (b blow) askAboutEverySet(down *replica) error {
	for set := 1; set < 1<<len(b.machines); set++ {
		var stopping []*machine
		args := []string{"node", "can-stop", "--json"}
		for i, m := range b.machines {
			if set>>i&1 == 1 {
				stopping, args = append(stopping, m), append(args, m.name)
			}
		}
		printed, err := b.tenure().command(b.ctx, args...).Output()
		if !bytes.Contains(printed, []byte("can_stop")) {
			return errors.Join(err, fmt.Errorf("%v gave no answer: %s", args, printed))
		}
		if err := rightToStop(b.shards, stopping, down, err == nil); err != nil {
			return fmt.Errorf("%v: %w", args, err)
		}
	}
	return nil
}

// rightToStop fails unless the answer was yes just when every shard would keep its copies.
func rightToStop(shards []*shard, stopping []*machine, down *replica, answer bool) error {
	safe := true
	for _, sh := range shards {
		left := slices.DeleteFunc(slices.Clone(sh.replicas), func(r *replica) bool { return r == down || slices.Contains(stopping, r.machine) })
		safe = safe && len(left) >= copies
	}
	if answer != safe {
		return fmt.Errorf("the answer was %t, and should have been %t", answer, safe)
	}
	return nil
}

// forbidAZone kills the primary while the only standby with all of its writes is in a forbidden zone. The shard must wait.
func (b blow) forbidAZone() error {
	policy := func(flags ...string) func() error {
		return func() error {
			return b.tenure().ask(b.ctx, append([]string{"lease", "policy", b.primary.name}, flags...)...)
		}
	}
	began := time.Now()
	return inOrder(
		policy("--never-zone", b.standby.machine.zone),
		func() error { return b.withThirdLacking(func() error { return b.kill(b.primary) }) },
		func() error { return keptBack(b.app.spells(b.primary.shard), b.standby, began) },
		policy("--remove"),
	)
}

// acceptALoss loses the only two replicas with the last writes. The third must wait for the operator's word, then lead, and lose only what it lacked.
func (b blow) acceptALoss() error {
	sh, began := b.primary.shard, time.Now()
	return inOrder(
		func() error { return b.withThirdLacking(func() error { return b.kill(b.primary, b.standby) }) },
		func() error { return keptBack(b.app.spells(sh), b.third, began) },
		func() error { return b.app.giveUpAllBut(b.ctx, b.third) },
		func() error {
			return b.tenure().ask(b.ctx, "lease", "move", sh.name, b.third.machine.name, "--accept-loss", "--no-wait")
		},
		func() error {
			return eventually(b.ctx, func() error { _, err := sh.primary(b.ctx); return err }) // It can only be the third.
		},
	)
}

// restoreBesideALaggard loses everything, and restores Tenure from a backup by docs/operate/disasters.md. Only a replica that lacks
// confirmed writes comes back at first. Nothing but the backup can tell the new cluster to wait for another.
func (b blow) restoreBesideALaggard() error {
	t, backup, began := b.tenure(), filepath.Join(b.dir, "backup"), time.Now()
	described := func() []byte {
		printed, _ := t.command(b.ctx, "lease", "get", b.primary.name, "--json").Output() // It is empty after an error.
		return printed
	}
	var before []byte
	return inOrder(
		func() error { return t.ask(b.ctx, "lease", "move", b.standby.name, b.standby.machine.name) }, // That leaves a known position.
		func() error { return b.mend(b.ctx) },
		func() error {
			return b.withThirdLacking(func() error { return lose(b.primary.machine, b.standby.machine) })
		},
		func() error { before = described(); return t.ask(b.ctx, "backup", backup) },
		func() error { return lose(slices.Concat(b.coordinators, b.machines)...) },
		func() error { return t.restore(b, backup) },
		b.third.machine.reconnect, b.third.machine.boot,
		func() error {
			time.Sleep(embargo + replicaWait)
			return keptBack(b.app.spells(b.third.shard), b.third, began)
		},
		func() error { return sameKnownPosition(before, described()) },
	)
}

var knownPosition = regexp.MustCompile(`"known_(position|epoch)":\s*"?\d+`)

// sameKnownPosition compares two answers of `tenure lease get --json`.
func sameKnownPosition(before, after []byte) error {
	was, is := knownPosition.FindAll(before, -1), knownPosition.FindAll(after, -1)
	if len(was) == 0 || !slices.EqualFunc(was, is, bytes.Equal) {
		return fmt.Errorf("the backup was taken with %s, and the new cluster has %s", was, is)
	}
	return nil
}

// restore needs every machine to be stopped.
func (t *tenure) restore(b blow, backup string) error {
	for _, m := range t.machines {
		if err := os.Remove(filepath.Join(m.dir, "state.json")); err != nil {
			return err
		}
	}
	for _, m := range t.coordinators {
		dir := t.server(m).Dir
		err := inOrder(
			func() error { return os.RemoveAll(dir) },
			func() error {
				return rig.Run(exec.Command(t.Program, "restore", backup, "--data-dir", dir, "--old-servers-stopped"))
			},
			m.reconnect, m.boot,
		)
		if err != nil {
			return err
		}
	}
	if err := rig.Run(rig.Init(t.Program, t.addresses(), "--insecure")); err != nil || !t.Failsafe {
		return err
	}
	return t.ask(b.ctx, "cluster", "lift-embargo", "--old-nodes-stopped")
}
