package sidecar

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"syscall"

	"tenure/internal/process/procstat"
)

// A family is a database's named processes and their descendants. A busy session can outlive its server, and a server its wrapper, so a
// kill has to end them all. A descendant stays in the family when its parent dies, which is why they are looked for while that lives.
type family struct {
	mu      sync.Mutex
	members map[int]*relative // By process id.
}

type relative struct {
	instance
	parent int
	name   string
	named  bool
	// worker means that it runs its parent's program, and has had no child. There may be thousands, so only a kill looks below them again.
	worker bool
}

// name makes these the named processes. The descendants of those that were named before stay until they end.
func (f *family) name(named []instance) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.members == nil {
		f.members = map[int]*relative{}
	}
	wanted := map[instance]bool{}
	for _, i := range named {
		wanted[i] = true
	}
	maps.DeleteFunc(f.members, func(_ int, r *relative) bool { return r.named && !wanted[r.instance] })
	for _, i := range named { // The oldest come first, and so a parent before its workers.
		if r := f.members[i.pid]; r == nil || r.instance != i {
			stat, _ := procstat.Read(i.pid) // If that fails, it is not taken for a worker.
			f.add(i, stat.Comm, stat.PPID)
		}
		f.members[i.pid].named = true
	}
}

func (f *family) add(i instance, name string, parent int) *relative {
	r := &relative{instance: i, parent: parent, name: name, worker: f.members[parent] != nil && f.members[parent].name == name}
	f.members[i.pid] = r
	return r
}

// refresh finds the members that have been born, and forgets those that have been reaped. It looks below workers, and below each thread,
// only if it is to be thorough. If it cannot look, it keeps what it knows.
func (f *family) refresh(thorough bool) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range slices.Collect(maps.Values(f.members)) {
		if syscall.Kill(r.pid, 0) == syscall.ESRCH {
			delete(f.members, r.pid)
		} else if thorough || !r.worker {
			f.adoptChildren(r, thorough && !r.worker)
		}
	}
}

func (f *family) adoptChildren(parent *relative, ofAllThreads bool) {
	children := slices.DeleteFunc(listChildren(parent.pid, ofAllThreads), func(pid int) bool { return f.members[pid] != nil })
	if len(children) == 0 || !parent.runs() { // Its id may be a stranger's by now.
		return
	}
	for _, pid := range children {
		if stat, err := procstat.Read(pid); err == nil && stat.PPID == parent.pid && pid != os.Getpid() {
			parent.worker = false
			f.adoptChildren(f.add(instance{pid, stat.Starttime}, stat.Comm, parent.pid), stat.NumThreads > 1)
		}
	}
}

// listsChildren is false for a kernel that was built without those lists.
var listsChildren = sync.OnceValue(func() bool {
	_, err := os.Stat("/proc/thread-self/children")
	return !errors.Is(err, fs.ErrNotExist)
})

func listChildren(pid int, ofAllThreads bool) (children []int) {
	if !listsChildren() {
		return searchChildren(pid)
	}
	id := strconv.Itoa(pid)
	words := childrenOf(id)
	if ofAllThreads {
		threads, _ := os.ReadDir("/proc/" + id + "/task") // It may have ended.
		for _, thread := range threads {
			if thread.Name() != id {
				words = append(words, strings.Fields(readProc(id, "task/"+thread.Name()+"/children"))...)
			}
		}
	}
	for _, word := range words {
		if child, err := strconv.Atoi(word); err == nil {
			children = append(children, child)
		}
	}
	return children
}

// those returns the members that pass a test, as of the last look.
func (f *family) those(pass func(*relative) bool) (found []instance) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range f.members {
		if pass(r) {
			found = append(found, r.instance)
		}
	}
	return found
}

func (f *family) all() []instance { return f.those(func(*relative) bool { return true }) }

func (f *family) has(pid int) bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.members[pid] != nil
}

// withoutWorkers leaves out the known workers of the others. They may be thousands, and need not be examined at every check.
func (f *family) withoutWorkers(pids []string) []string {
	f.mu.Lock()
	defer f.mu.Unlock()
	listed := map[string]bool{}
	for _, pid := range pids {
		listed[pid] = true
	}
	return slices.DeleteFunc(pids, func(word string) bool {
		pid, _ := strconv.Atoi(word) // No member has the id zero.
		r := f.members[pid]
		return r != nil && r.worker && listed[strconv.Itoa(r.parent)]
	})
}

// halt stops every member that may have children, so that none is born behind the kill that must follow. It returns all members.
func (f *family) halt() []instance {
	tried := map[instance]bool{}
	for thorough := true; ; thorough = false {
		stopped := false
		for _, i := range f.those(func(r *relative) bool { return !r.worker && !tried[r.instance] }) {
			tried[i] = true
			stopped = i.signal(syscall.SIGSTOP) || stopped
		}
		if !stopped && !thorough {
			return f.all()
		}
		f.refresh(thorough)
	}
}

// signal reports false if the process has ended, or has become another user's.
func (i instance) signal(s syscall.Signal) bool { return i.runs() && syscall.Kill(i.pid, s) == nil }

// doom sends SIGKILL, and returns the processes that it has reached.
func doom(all []instance) []instance {
	return slices.DeleteFunc(all, func(i instance) bool { return !i.signal(syscall.SIGKILL) })
}

func idsOf(all []instance) (pids []int) {
	for _, i := range all {
		pids = append(pids, i.pid)
	}
	slices.Sort(pids)
	return pids
}
