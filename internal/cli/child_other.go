//go:build !linux

package cli

import "syscall"

// dieWithParent has no effect outside Linux.
func dieWithParent() *syscall.SysProcAttr { return nil }
