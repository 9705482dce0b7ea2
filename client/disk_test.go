package client_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"tenure/client"
)

// hang puts a pipe in a file's place. Nobody has its other end, so whoever opens it waits until the test is over.
func hang(t *testing.T, path string) {
	check(t, syscall.Mkfifo(path+".pipe", 0o600))
	check(t, os.Rename(path+".pipe", path))
	t.Cleanup(func() {
		both, err := os.OpenFile(path, os.O_RDWR, 0)
		check(t, errors.Join(err, both.Close()))
	})
}

func TestCloseReturnsThoughTheStateFilesDiskHangs(t *testing.T) {
	c := loneCluster(t)
	way := c.way()
	way.StateFile = filepath.Join(t.TempDir(), "state")
	node := c.join(t, client.Config{Name: "a", Cluster: way})
	hang(t, way.StateFile+".stamp")
	acquire(t, node, "orders")
	closed := make(chan error, 1)
	go func() { closed <- node.Close(context.Background()) }()
	check(t, receive(t, closed))
}

func TestJoinEndsWithItsContextThoughTheStateFilesDiskHangs(t *testing.T) {
	way := client.Cluster{StateFile: filepath.Join(t.TempDir(), "state")}
	hang(t, way.StateFile)
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	joined := make(chan error, 1)
	go func() {
		_, err := client.Join(ctx, client.Config{Name: "a", Cluster: way, Margin: client.NoMargin})
		joined <- err
	}()
	if err := receive(t, joined); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("it has ended with %v", err)
	}
}
