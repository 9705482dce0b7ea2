package mysql

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
)

// Processes goes by the thread that serves our connection, since several servers may write the same pid file. A server with a pool of
// threads names none, and is known by the lock that it keeps on Aria's control file.
func (d *driver) Processes(ctx context.Context) ([]int, error) {
	return d.process.Find(func() (pid int, err error) {
		err = d.visit(ctx, func(v *visit) error {
			own := v.row(`SELECT tid AS tid, @@datadir AS data, @@aria_log_dir_path AS aria FROM information_schema.processlist WHERE id = connection_id()`)
			switch {
			case own["tid"] != "0":
				pid, err = processOf(own["tid"])
			case filepath.IsAbs(own["aria"]):
				pid, err = lockerIn(own["aria"])
			default:
				pid, err = lockerIn(filepath.Join(own["data"], own["aria"]))
			}
			if v.err == nil && err != nil {
				return fmt.Errorf("find its process, as tenure hold cannot if it is in a container: %v", err)
			}
			return nil
		})
		return pid, err
	}, "mariadbd", "mysqld")
}

func processOf(thread string) (int, error) {
	status, err := os.ReadFile("/proc/" + thread + "/status")
	if _, group, found := strings.Cut(string(status), "\nTgid:"); found {
		return strconv.Atoi(strings.Fields(group)[0])
	}
	return 0, err
}

func lockerIn(dir string) (int, error) {
	file, err := os.Open(filepath.Join(dir, "aria_log_control"))
	if err != nil {
		return 0, err
	}
	defer file.Close()
	lock := syscall.Flock_t{Type: syscall.F_WRLCK}
	if err := syscall.FcntlFlock(file.Fd(), syscall.F_GETLK, &lock); err != nil {
		return 0, err
	}
	if lock.Pid <= 0 {
		return 0, fmt.Errorf("no process that can be seen has locked %s", file.Name())
	}
	return int(lock.Pid), nil
}
