//go:build linux

package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"tenure/verify/rig"
)

// A verb is something that an administrator, an application or a machine does to one replica.
type verb struct {
	at []part
	// save runs in an earlier reign, do while a standby lags, and undo after the ending. Each follows the database's own command of that name.
	save, do, undo func(*scene) error
	// everywhere says that the verb needs no commands. Any other is tried only on the databases that have some for it.
	everywhere bool
	// harmless says that the shard must fail over, even if its lagging standby has been noticed.
	harmless bool
	// onlyCrash says that a crash follows at once, and no other ending.
	onlyCrash  bool
	neighbours int // How many other shards it needs.

	script script
}

// An administration is one database's words for the verbs.
type administration struct {
	// client defines the shell function `ask`, which sends its argument to $HOST and $PORT as a superuser, and prints the answer.
	client string
	verbs  map[string]script
}

// A script is a verb in one database's commands. They are run by bash, with the replica's $HOST, $PORT, $DIR and $NODE. A story is void if one fails, so each checks that it has had its effect.
// What one leaves in the background is ended after the failover.
type script struct {
	at             []part // If it is not the verb's.
	save, do, undo string
	// then is run by the verb itself: while the server is down, once the disk is full, or once the primary is alone.
	then string
}

// shellHelpers are for every database. `await` repeats a command until it succeeds.
const shellHelpers = `await() { for _ in $(seq 200); do eval "$1" && return; sleep 0.1; done; false; }
is() { [[ $(ask "$1" | tail -1) == "$2" ]]; }
`

var verbs = map[string]verb{
	"nothing": {at: atPrimary, everywhere: true, harmless: true},

	// Machines and files.
	"restart":         {at: anywhere, everywhere: true, do: restarting()},
	"empty":           {at: anywhere, everywhere: true, do: restarting((*scene).empty)},
	"old-disk":        {at: anywhere, everywhere: true, save: (*scene).copyDisk, do: restarting((*scene).useOldDisk)},
	"hang":            {at: anywhere, everywhere: true, do: func(s *scene) error { return s.subject.signal(syscall.SIGSTOP) }},
	"kill-hold":       {at: anywhere, everywhere: true, do: func(s *scene) error { return s.restartHold(syscall.SIGKILL) }},
	"replace-machine": {at: atStandbys, do: (*scene).replaceMachine},
	"fill-disk":       {at: anywhere, do: (*scene).fillDisk, undo: func(s *scene) error { return os.Remove(s.filler()) }},
	"reset-log":       {at: anywhere, do: restarting(), undo: (*scene).emptyIfWaiting},
	"write-offline":   {at: atStandbys, do: restarting(), undo: (*scene).emptyIfWaiting},
	"damage-log":      {at: anywhere, do: restarting()},
	"name-another":    {at: anywhere, neighbours: 1, do: naming(1, 0), undo: naming(0, 1)},

	// The data.
	"write-locally":   {at: atStandbys},
	"promote-by-hand": {at: atStandbys},
	"restore-dump":    {at: atPrimary},
	"drop-token":      {at: atPrimary},

	// Sessions.
	"hold-lock":        {at: anywhere},
	"lock-token":       {at: atPrimary},
	"busy-session":     {at: atPrimary},
	"fill-connections": {at: anywhere, do: (*scene).fillConnections},
	"cancel-commit":    {at: atPrimary, onlyCrash: true, do: (*scene).cancelCommit},

	// Settings.
	"undo-quorum":       {at: anywhere},
	"weaken-commits":    {at: anywhere},
	"lock-out-standbys": {at: atPrimary},
	"stop-receiving":    {at: atStandbys},
	"pause-replay":      {at: atStandbys},
	"delay-replay":      {at: atStandbys},
	"filter-replay":     {at: atStandbys},
	"lower-limit":       {at: atStandbys, do: restarting()},
	"hang-archive":      {at: anywhere, do: restarting()},
}

// verbOf returns a verb with a database's commands, if the database has it.
func verbOf(database, name string) (verb, bool) {
	v := verbs[name]
	own, ok := engines[database].administration().verbs[name]
	if v.script = own; own.at != nil {
		v.at = own.at
	}
	return v, ok || v.everywhere
}

// step runs a database's command, and then what all databases share. Either may be missing.
func (s *scene) step(shared func(*scene) error, command string) error {
	if err := s.shell(s.subject, command); err != nil || shared == nil {
		return err
	}
	return shared(s)
}

func (s *scene) shell(r *replica, command string) error {
	if command == "" {
		return nil
	}
	log, err := os.CreateTemp(s.dir, "verb.*.log") // A pipe would wait for what is left in the background.
	if err != nil {
		return err
	}
	defer log.Close()
	cmd := s.application.command("root", "timeout", "60", "bash", "-eo", "pipefail", "-c", shellHelpers+s.engine.administration().client+"\n"+command)
	cmd.Env = append(cmd.Env, "HOST="+r.machine.host, fmt.Sprint("PORT=", r.port), "DIR="+r.dir, "NODE="+r.machine.node)
	cmd.Stdout, cmd.Stderr, cmd.SysProcAttr = log, log, &syscall.SysProcAttr{Setpgid: true}
	if err := cmd.Run(); err != nil {
		printed, _ := os.ReadFile(log.Name()) // It only explains.
		return fmt.Errorf("%q: %w: %s", command, err, printed)
	}
	s.clients = append(s.clients, func() { _ = syscall.Kill(-cmd.Process.Pid, syscall.SIGKILL) }) // It may have left nothing.
	return nil
}

// restarting kills the subject, does some things and the database's command, and starts it again. Before a crash, the standby that
// confirmed comes back cut off from the primary, or it would get again all that it has lost.
func restarting(meanwhile ...func(*scene) error) func(*scene) error {
	return func(s *scene) error {
		err := s.kill(s.subject)
		if s.subject == s.standby && s.story.ending != "move" {
			err = errors.Join(err, s.cutOffStandby(s.standby))
		}
		for _, step := range meanwhile {
			err = errors.Join(err, step(s))
		}
		return errors.Join(err, s.shell(s.subject, s.verb.script.then), s.subject.machine.boot())
	}
}

func (s *scene) empty() error {
	return inOrder(s.subject.wipe, func() error { return s.engine.rebuild(s.ctx, s.subject) })
}

// emptyIfWaiting does as an operator must. A forked standby cannot say what it has confirmed, so a primary that has crashed waits for it.
func (s *scene) emptyIfWaiting() error {
	if holder, err := s.holder(); err != nil || holder != nil || s.subject == s.primary {
		return err
	}
	return inOrder(func() error { return s.kill(s.subject) }, s.empty)
}

func (s *scene) copyDisk() error   { return s.subject.copyDisk() }
func (s *scene) useOldDisk() error { return s.subject.useOldDisk() }

func (s *scene) restartHold(sig syscall.Signal) error {
	end(sig, s.subject.machine.running[agent])
	return s.subject.machine.boot()
}

// naming restarts the subject's hold with a file in which its machine's two shards name these servers.
func naming(first, second int) func(*scene) error {
	return func(s *scene) error {
		m := s.subject.machine
		return inOrder(
			func() error { return s.tenure().listShards(m, []*replica{m.replicas[first], m.replicas[second]}) },
			func() error { return s.restartHold(syscall.SIGTERM) },
		)
	}
}

// replaceMachine gives the subject's name to a new machine, while the old one's database runs on without its hold. The new one then lags too,
// so that only the old one could confirm.
func (s *scene) replaceMachine() error {
	old, r := s.subject.machine, s.subject
	end(syscall.SIGTERM, old.running[agent])
	m := s.newMachine(old.zone+"3", old.zone, old.host[:len(old.host)-1]+"3")
	m.node, m.replicas = old.node, old.replicas
	r.machine, r.dir = m, filepath.Join(m.dir, r.name)
	s.machines[slices.Index(s.machines, old)], s.replaced = m, append(s.replaced, old)
	s.clients = append(s.clients, func() { _ = lose(old) }) // The story is over for it.
	end(syscall.SIGKILL, s.application.running["haproxy"])
	return inOrder(
		func() error { return rig.Run(exec.Command("sh", "-ec", m.installation())) },
		func() error { return s.tenure().listShards(m, m.replicas) },
		func() error { return s.engine.rebuild(s.ctx, r) },
		m.handOver, m.boot, s.configureProxy, s.application.boot,
		func() error {
			return eventually(s.ctx, func() error { s.supervise(r); _, err := r.role(s.ctx); return err })
		},
		func() error {
			// A driver may rightly shut the name out while two machines use it.
			s.note("the new machine: %v", s.within(replicaWait, func() error {
				if role, err := r.role(s.ctx); role.follows == "" {
					return errors.Join(fmt.Errorf("%v does not follow", r), err)
				}
				return nil
			}))
			return errors.Join(s.third.machine.reconnect(), s.cutOffStandby(s.third), s.cutOffStandby(r))
		},
	)
}

func (s *scene) filler() string { return filepath.Join(s.subject.machine.dir, "filler") }

// fillDisk fills the machine's own small disk, and then has the primary write more than a database sets aside.
func (s *scene) fillDisk() error {
	if !s.small {
		return errors.New("the machine has no disk of its own")
	}
	filler, err := os.Create(s.filler())
	if err != nil {
		return err
	}
	defer filler.Close()
	for block := make([]byte, 1<<20); err == nil; {
		_, err = filler.Write(block)
	}
	if !errors.Is(err, syscall.ENOSPC) {
		return err
	}
	return s.shell(s.primary, s.verb.script.then)
}

// fillConnections opens sessions until the server refuses one.
func (s *scene) fillConnections() error {
	for opened := range 1000 {
		conn, err := s.engine.dial(s.ctx, s.subject.address())
		if err != nil && opened > 0 {
			s.note("after %d sessions: %v", opened, err)
			return nil
		} else if err != nil {
			return err
		}
		s.clients = append(s.clients, conn.close)
	}
	return errors.New("the server has refused no session")
}

// cancelCommit has a client give up a write of -1 that no standby can have, and try it again. The command makes a file if that is confirmed.
func (s *scene) cancelCommit() error {
	if err := inOrder(func() error { return s.primary.machine.cutOffFromReplicas() }, func() error { return s.shell(s.primary, s.verb.script.then) }); err != nil {
		return err
	}
	if _, err := os.Stat(filepath.Join(s.application.dir, "confirmed")); err == nil {
		s.app.confirm(s.primary.shard, confirmation{n: -1, by: s.primary, acked: time.Now()})
	}
	return nil
}
