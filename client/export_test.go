package client

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"tenure/internal/process/vmclock"
)

// Suspend has the machine seem to have slept, until the test ends. That must not be parallel.
func Suspend(t *testing.T, d time.Duration) {
	slept.Add(int64(d))
	t.Cleanup(func() { slept.Add(-int64(d)) })
}

// Virtualize gives the Nodes that join before the test ends a hypervisor which counts resumes. The test must not be parallel.
func Virtualize(t *testing.T) (resume func()) {
	device, err := os.Create(filepath.Join(t.TempDir(), "vmclock0"))
	if err != nil {
		t.Fatal(err)
	}
	page := make([]byte, os.Getpagesize())
	copy(page, "VCLK")
	page[25] = 1 // It has a generation.
	write := func() {
		if _, err := device.WriteAt(page, 0); err != nil {
			t.Fatal(err)
		}
	}
	write()
	real := machineGeneration
	machineGeneration = func() *vmclock.Generation { return vmclock.Open(device.Name()) }
	t.Cleanup(func() { machineGeneration = real; device.Close() })
	return func() { page[104]++; write() }
}
