//go:build linux

package server_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/cli/operator"
	"tenure/internal/core/timing"
	"tenure/internal/storage/disk"
	"tenure/internal/storage/disk/disktest"
)

func TestAnImageOfARunningServerBecomesASpare(t *testing.T) {
	host := fmt.Sprintf("127.250.%d.%d", rand.N(256), 1+rand.N(254))
	var machines []*machine
	var addresses []string
	for i := range 4 {
		addresses = append(addresses, fmt.Sprint(host, ":", 17400+3*i))
		machines = append(machines, newMachine(fmt.Sprint("s", i+1), addresses[i]))
	}
	original, image, volume := machines[2], machines[3], vfs.NewCrashableMem()
	original.Disk = disktest.On(volume)
	machines[0].start(t)
	machines[1].start(t)
	running := original.start(t)
	o, err := operator.Dial(client.Cluster{Servers: addresses[:3]}, patience)
	disktest.Must(t, err)
	defer o.Close()
	_, err = o.Init(t.Context())
	disktest.Must(t, err)
	id := original.awaitMember(t, running, o)

	original.stop()
	image.Disk = disktest.On(disktest.Copy(volume))
	running = original.start(t)
	original.awaitMember(t, running, o)
	ctx, cancel := context.WithTimeout(image.start(t), patience)
	defer cancel()
	conn, err := o.Conn.Server(image.Listen)
	disktest.Must(t, err)
	for {
		d, _ := pb.NewClusterServiceClient(conn).Describe(ctx, &pb.DescribeRequest{})
		if d.GetStage() == pb.Description_SPARE {
			break
		}
		if operator.Pause(ctx, 20*time.Millisecond) != nil {
			t.Fatalf("the image is in the stage %v: %v", d.GetStage(), context.Cause(ctx))
		}
	}
	if now := original.awaitMember(t, running, o); now != id {
		t.Errorf("the original had the id %x, and has %x", id, now)
	}
}

// vmClock fakes the page that a hypervisor shares with its connection, and returns what resumes the machine.
func vmClock(t *testing.T) (path string, resume func()) {
	page := make([]byte, os.Getpagesize())
	copy(page, "VCLK")
	page[25] = 1 // It has a generation.
	path = filepath.Join(t.TempDir(), "vmclock0")
	disktest.Must(t, os.WriteFile(path, page, 0o600))
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	disktest.Must(t, err)
	t.Cleanup(func() { f.Close() })
	return path, func() {
		_, err := f.WriteAt([]byte{1}, 104)
		disktest.Must(t, err)
	}
}

// The resumed server may have forgotten a write that only the absent one has, and its sync marker was in the image too.
func TestAServerThatIsResumedFromAnImageMakesNoBareMajority(t *testing.T) {
	memory, err := os.MkdirTemp("/dev/shm", "witness")
	disktest.Must(t, err)
	t.Cleanup(func() { os.RemoveAll(memory) })
	host := fmt.Sprintf("127.250.%d.%d", rand.N(256), 1+rand.N(254))
	var machines []*machine
	var addresses []string
	for i := range 3 {
		addresses = append(addresses, fmt.Sprint(host, ":", 17400+3*i))
		m := newMachine(fmt.Sprint("s", i+1), addresses[i])
		m.Disk, m.DataDir, m.SyncMarkerDir = disk.Disk{}, t.TempDir(), memory
		machines = append(machines, m)
	}
	absent, resumed := machines[0], machines[2]
	var resume func()
	resumed.VMClock, resume = vmClock(t)
	absent.start(t)
	machines[1].start(t)
	running := resumed.start(t)
	o, err := operator.Dial(client.Cluster{Servers: addresses}, patience)
	disktest.Must(t, err)
	defer o.Close()
	_, err = o.Init(t.Context())
	disktest.Must(t, err)
	id := resumed.awaitMember(t, running, o)

	absent.stop()
	resume()
	ctx, cancel := context.WithTimeout(running, patience)
	defer cancel()
	conn, err := o.Conn.Server(resumed.Listen)
	disktest.Must(t, err)
	// A server that its sync marker vouches for also waits, but only for a moment.
	for waiting := time.Now(); time.Since(waiting) < 4*timing.RestartGrace; {
		d, _ := pb.NewClusterServiceClient(conn).Describe(ctx, &pb.DescribeRequest{})
		if !slices.Contains(d.GetAwaits(), absent.Name) {
			waiting = time.Now()
		}
		if operator.Pause(ctx, 20*time.Millisecond) != nil {
			t.Fatalf("the resumed server is {%v}: %v", d, context.Cause(ctx))
		}
	}
	absent.start(t)
	if now := resumed.awaitMember(t, running, o); now != id {
		t.Errorf("it had the id %x, and has %x", id, now)
	}
}
