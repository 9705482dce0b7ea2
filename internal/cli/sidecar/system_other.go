//go:build !linux

package sidecar

// Elsewhere only a hook's process group is killed, strays are not seen, and a watchdog cannot tell that it has
// been relieved.

func adoptOrphans() error { return nil }

func killDescendants(int) []int { return nil }

func liveSessions() map[int]bool { return nil }

func processesMarked(string) []process { return nil }

func (database) takePost() (leave func(), taken bool) { return func() {}, true }

func (database) postIsTaken() bool { return false }
