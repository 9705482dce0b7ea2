//go:build !linux

package sidecar

import (
	"context"
	"crypto/rand"
	"errors"
	"os/exec"
	"sync"
	"syscall"

	"tenure/client"
)

// Elsewhere only a hook's process group is killed, strays are not seen, and a watchdog cannot tell that it has
// been relieved, nor a `tenure hold` that an intent is of its own database.

func adoptOrphans() error { return nil }

func killDescendants(int) []int { return nil }

func parentOf(int) int { return 0 }

func killAllBut(leader int) []int {
	_ = syscall.Kill(-leader, syscall.SIGKILL) // It may have ended.
	return nil
}

func survey(map[int]bool, *family) (map[process]uint64, error) { return nil, nil }

func searchChildren(int) []int { return nil }

func processesMarked(string) []process { return nil }

func takePost(string, func(client.Instant) bool) (leave func(), taken bool) {
	return func() {}, true
}

func (replica) handOver(client.Instant) bool { return false }

func (replica) postIsTaken(Role) bool { return false }

var machine = sync.OnceValue(rand.Text)

type brand struct{}

func checkIndelible() error                              { return errors.New("that needs Linux") }
func startBranded(cmd *exec.Cmd, _ bool) (string, error) { return "", cmd.Start() }
func brandOf(int, string) *brand                         { return nil }
func (*brand) killAll()                                  {}
func (*brand) doomAll()                                  {}
func (*brand) close()                                    {}

type fuse struct{}

func openVault() {}

func newFuse() (*fuse, error) { return nil, errors.ErrUnsupported }

func (*fuse) set(_, _ []int, _ client.Instant) error { return errors.ErrUnsupported }
func (*fuse) blow()                                  {}
func (*fuse) defuse()                                {}
func (*fuse) discard()                               {}

func checkKillable(int) error { return errors.ErrUnsupported }

func abortWithUs(int) (func(), error) { return func() {}, nil } // Only a fuse needs it.

func killAtClose(int, int) (spare func()) { return func() {} }

func wantsCPU(int) bool { return false }

func ticksNow() uint64 { return 0 }

func (instance) awaitEnd(context.Context) {}
