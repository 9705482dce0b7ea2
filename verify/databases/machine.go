//go:build linux

package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"tenure/verify/lab/process"
	"tenure/verify/rig"
)

// A machine is a network namespace and a directory. Its processes are those in the namespace.
type machine struct {
	site                  *site
	name, zone, host, dir string
	node                  string // Its name in Tenure, which a replacement inherits.
	replicas              []*replica
	running               map[string]*process.Process // By the program's name.
	cut                   bool
}

// A program is something that a machine keeps running. Its log is named after it.
type program struct {
	name, user string
	args       []string
}

// agent is the name of the manager's program on a machine with databases.
const agent = "agent"

// A manager that starts the databases itself, as Patroni does, has this method.
type startsDatabases interface{ startsDatabases() }

func (s *site) newMachine(name, zone, host string) *machine {
	return &machine{site: s, name: name, node: name, zone: zone, host: host, dir: filepath.Join(s.dir, name), running: map[string]*process.Process{}}
}

// installation is a script that makes the machine's directory and network.
func (m *machine) installation() string {
	script := "mkdir " + m.dir + "\n"
	if m.site.small {
		script += "mount -t tmpfs -o size=256m,mode=755 none " + m.dir + "\n"
	}
	if m != m.site.application {
		script += fmt.Sprintf("ip netns add %[1]s; ip link add %[1]s type veth peer name eth0 netns %[1]s; ip link set %[1]s master br0 up; "+
			"ip -n %[1]s addr add %[2]s/16 dev eth0; ip -n %[1]s link set eth0 up; ip -n %[1]s link set lo up\n", m.name, m.host)
	}
	return script
}

// handOver gives the machine's files to the database's user.
func (m *machine) handOver() error {
	return rig.Run(exec.Command("chown", "-R", m.site.engine.owner(), m.dir))
}

func (m *machine) programs() (programs []program) {
	s := m.site
	if m == s.application {
		return []program{{"haproxy", "root", []string{"haproxy", "-db", "-f", "haproxy.cfg"}}}
	}
	if _, itself := s.manager.(startsDatabases); !itself {
		for _, r := range m.replicas {
			programs = append(programs, program{r.name, s.engine.owner(), s.engine.command(r)})
		}
	}
	return append(programs, s.manager.programs(m)...)
}

// boot starts each of the machine's programs that is not running.
func (m *machine) boot() error {
	if err := os.MkdirAll(m.memory(), 0o755); err != nil {
		return err
	}
	for _, p := range m.programs() {
		if !m.running[p.name].Running() {
			if err := m.start(p); err != nil {
				return err
			}
		}
	}
	return nil
}

func (m *machine) start(p program) error {
	log, err := os.OpenFile(filepath.Join(m.site.dir, m.name+"."+p.name+".log"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	m.running[p.name], err = rig.Start(m.command(p.user, p.args...), log, nil)
	return err
}

// command runs in the machine's network and directory, with none of our environment but the PATH.
func (m *machine) command(user string, args ...string) *exec.Cmd {
	args = append([]string{"setpriv", "--reuid", user, "--regid", user, "--clear-groups"}, args...)
	if m != m.site.application {
		args = append([]string{"nsenter", "--net=/run/netns/" + m.name}, args...)
	}
	cmd := exec.Command(args[0], args[1:]...)
	cmd.Dir, cmd.Env = m.dir, []string{"PATH=" + os.Getenv("PATH"), "HOME=" + m.dir}
	return cmd
}

func (m *machine) pids() (pids []int) {
	if m == m.site.application {
		return nil
	}
	printed, _ := exec.Command("ip", "netns", "pids", m.name).Output() // There may be no such namespace yet.
	for field := range strings.FieldsSeq(string(printed)) {
		pid, _ := strconv.Atoi(field)
		pids = append(pids, pid)
	}
	return pids
}

// signal reaches every process of the machine.
func (m *machine) signal(sig syscall.Signal) {
	for _, p := range m.running {
		if p != nil {
			p.Signal(sig)
		}
	}
	for _, pid := range m.pids() {
		_ = syscall.Kill(pid, sig) // It may have ended.
	}
}

func (m *machine) awaitEnd() {
	for len(m.pids()) > 0 {
		m.signal(syscall.SIGKILL)
		time.Sleep(10 * time.Millisecond)
	}
	for _, p := range m.running {
		if p != nil {
			p.Wait()
		}
	}
}

// cutOff drops the machine's packets, except those to and from some hosts.
func (m *machine) cutOff(but ...string) error {
	m.cut = true
	spared := strings.Join(append(but, m.host, "127.0.0.1"), ",")
	return rig.Run(m.command("root", "nft", fmt.Sprintf(`table ip cut {
		chain i { type filter hook input priority 0; ip saddr != {%[1]s} drop; }
		chain o { type filter hook postrouting priority 0; ip daddr != {%[1]s} drop; }
	}`, spared)))
}

// cutOffFromReplicas leaves the machine reaching the application, the coordinators and some other hosts.
func (m *machine) cutOffFromReplicas(but ...string) error {
	for _, c := range m.site.coordinators {
		but = append(but, c.host)
	}
	return m.cutOff(append(but, applicationHost)...)
}

func (m *machine) reconnect() error {
	if !m.cut {
		return nil
	}
	m.cut = false
	return rig.Run(m.command("root", "nft", "flush", "ruleset"))
}

// lose is a loss of power, but that the disks keep what was not synced. No connection is closed.
func lose(machines ...*machine) error {
	for _, m := range machines {
		for _, p := range m.running {
			p.Signal(syscall.SIGSTOP) // So that all are lost at one moment.
		}
	}
	for _, m := range machines {
		if err := m.cutOff(); err != nil {
			return err
		}
	}
	for _, m := range machines {
		m.signal(syscall.SIGKILL)
		m.awaitEnd()
		if err := os.RemoveAll(m.memory()); err != nil {
			return err
		}
	}
	return nil
}

// memory is a directory that does not outlast a loss of power.
func (m *machine) memory() string { return filepath.Join(m.dir, "memory") }

// halt stops the machines' agents in good order, and then their databases.
func halt(machines ...*machine) {
	var agents, databases []*process.Process
	for _, m := range machines {
		agents = append(agents, m.running[agent])
		for _, r := range m.replicas {
			databases = append(databases, r.process())
		}
	}
	end(syscall.SIGTERM, agents...)
	end(machines[0].site.engine.stopSignal(), databases...)
}

// end signals those of the processes that run, and waits for them.
func end(sig syscall.Signal, processes ...*process.Process) {
	processes = slices.DeleteFunc(processes, func(p *process.Process) bool { return !p.Running() })
	for _, p := range processes {
		p.Signal(sig)
	}
	for _, p := range processes {
		p.Wait()
	}
}
