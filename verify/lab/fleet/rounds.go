package fleet

import (
	"os"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"

	"tenure/verify/lab/process"
)

const (
	// A worker with this many nodes or routers works in rounds. There is then about one for each core.
	largeWorker = 1000
	// A round begins this often. So a request may leave this late, and its answer be read as late again. Both count against the servers.
	roundEvery = 2 * time.Millisecond
	// A round that has lasted this long gets more threads, which stay for at least helpFor.
	helpAfter, helpFor = 15 * time.Millisecond, 100 * time.Millisecond
	// No thread can be added during a collection. So one is begun with more, at this share of the heap's goal; the runtime waits for 0.7 or more.
	collectAt = 0.65
)

// workInRounds has the whole process do what has gathered, on one thread, and then sleep until the next round. Left to itself the runtime wakes a
// thread for each packet and each timer, and another to look for more, which costs as much as the work. It has no setting for that,
// so this goroutine sleeps without giving up the only processor. It returns only if it fails.
func workInRounds(tidy *atomic.Bool) error {
	fd, err := unix.Eventfd(0, unix.EFD_NONBLOCK|unix.EFD_CLOEXEC)
	if err != nil {
		return err
	}
	bell, err := os.NewFile(uintptr(fd), "bell").SyscallConn()
	// The runtime polls the network when nothing is ready to run, and only then does it find that the bell has rung.
	one := []byte{1, 0, 0, 0, 0, 0, 0, 0}
	rung := false
	ringAndWait := func(fd uintptr) (done bool) {
		if rung = !rung; rung {
			_, _ = unix.Write(int(fd), one) // Its count cannot overflow.
		}
		return !rung
	}
	runtime.GOMAXPROCS(1)
	help := time.AfterFunc(helpAfter, addThreads)
	heap := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/goal:bytes"}}
	for err == nil {
		if metrics.Read(heap); tidy.Swap(false) || float64(heap[0].Value.Uint64()) > collectAt*float64(heap[1].Value.Uint64()) {
			addThreads()
			runtime.GC()
			runtime.GOMAXPROCS(1)
		}
		began := time.Now()
		help.Reset(helpAfter)
		for range 2 { // Once for the timers, and once for the packets.
			err = bell.Read(ringAndWait)
		}
		if !help.Stop() {
			time.Sleep(helpFor)
			runtime.GOMAXPROCS(1)
		} else if left := roundEvery - time.Since(began); left > 0 {
			nap := unix.NsecToTimespec(int64(left))
			_, _, _ = unix.RawSyscall(unix.SYS_NANOSLEEP, uintptr(unsafe.Pointer(&nap)), 0, 0) // A signal may cut it short.
		}
	}
	return err
}

// addThreads goes by the cores that the fleet has now. Threads for which there are none would only wait for each other's locks.
func addThreads() { runtime.GOMAXPROCS(min(max(2, len(process.Cores())/workerThreads), workerThreads)) }
