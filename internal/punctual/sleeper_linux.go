package punctual

import (
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// A Sleeper is for one goroutine.
type Sleeper struct {
	fd    int
	timer *os.File // Nil if the kernel had no descriptor to spare.
	rings [8]byte
}

func NewSleeper() *Sleeper {
	fd, err := unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_NONBLOCK|unix.TFD_CLOEXEC)
	if err != nil {
		return &Sleeper{}
	}
	return &Sleeper{fd: fd, timer: os.NewFile(uintptr(fd), "timer")}
}

// Sleep is time.Sleep, and falls back on that if the kernel's timer fails.
func (s *Sleeper) Sleep(d time.Duration) {
	if d > 0 && s.await(d) != nil {
		time.Sleep(d)
	}
}

func (s *Sleeper) await(d time.Duration) error {
	if s.timer == nil {
		return os.ErrInvalid
	}
	if err := unix.TimerfdSettime(s.fd, 0, &unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}, nil); err != nil {
		return err
	}
	_, err := s.timer.Read(s.rings[:])
	return err
}

func (s *Sleeper) Close() { s.timer.Close() }
