package punctual

import (
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// A Sleeper is for one goroutine, but any may close it.
type Sleeper struct {
	timer *os.File // Nil if the kernel had no descriptor to spare.
	raw   syscall.RawConn
}

func NewSleeper() *Sleeper {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return &Sleeper{}
	}
	timer := os.NewFile(uintptr(fd), "timer")
	raw, _ := timer.SyscallConn() // It fails only for a nil file.
	return &Sleeper{timer, raw}
}

// Sleep is time.Sleep, and falls back on that if the kernel's timer fails. The timer is never read, since to set it clears it.
func (s *Sleeper) Sleep(d time.Duration) {
	if s.timer == nil || d <= 0 {
		time.Sleep(d)
		return
	}
	var failed error
	end := time.Since(epoch) + d
	_ = s.raw.Read(func(fd uintptr) (over bool) { // It fails only once it is closed.
		if d = end - time.Since(epoch); d > 0 {
			failed = unix.TimerfdSettime(int(fd), 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil)
		}
		return d <= 0 || failed != nil
	})
	if failed != nil {
		time.Sleep(d)
	}
}

// Close cuts a sleep short.
func (s *Sleeper) Close() { s.timer.Close() }
