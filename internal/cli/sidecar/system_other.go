//go:build !linux

package sidecar

// Elsewhere only a hook's process group is killed, and a watchdog cannot tell that it has been relieved.

func adoptOrphans() error { return nil }

func killDescendants(int) {}

func (database) takePost() (leave func()) { return func() {} }

func (database) postIsTaken() bool { return false }
