package cli

import "syscall"

// dieWithParent keeps a child from outliving a parent that is killed before it can clean up.
func dieWithParent() *syscall.SysProcAttr { return &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL} }
