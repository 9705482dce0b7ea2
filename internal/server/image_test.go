//go:build linux

package server_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/internal/cli/operator"
	"tenure/internal/sleep"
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
		if sleep.For(ctx, 20*time.Millisecond) != nil {
			t.Fatalf("the image is in the stage %v: %v", d.GetStage(), context.Cause(ctx))
		}
	}
	if now := original.awaitMember(t, running, o); now != id {
		t.Errorf("the original had the id %x, and has %x", id, now)
	}
}
