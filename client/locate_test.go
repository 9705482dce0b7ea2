package client_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/test/bufconn"

	pb "tenure/api/tenure/v1"
	"tenure/client"
	"tenure/verify/bubble"
)

// A misledConn knows one server, which is down at first, and has a source that lists a thousand others.
// Half of those refuse connections, and half accept them and say nothing.
type misledConn struct {
	*client.Conn
	up         atomic.Bool
	wrongDials atomic.Int64
}

func newMisledConn(t *testing.T) *misledConn {
	listener := bufconn.Listen(64 << 10)
	server := grpc.NewServer()
	pb.RegisterClusterServiceServer(server, &scriptedLeader{self: &pb.Server{Id: 1, Name: "s1", Address: "s1:1"}})
	go server.Serve(listener)
	t.Cleanup(server.Stop)

	var wrong []string
	for i := range 500 {
		wrong = append(wrong, fmt.Sprint("silent:", i), fmt.Sprint("refusing:", i))
	}
	m := &misledConn{}
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		if address != "s1:1" {
			m.wrongDials.Add(1)
		} else if m.up.Load() {
			return listener.DialContext(ctx)
		}
		if strings.HasPrefix(address, "silent") {
			conn, _ := net.Pipe()
			return conn, nil
		}
		return nil, errors.New("refused")
	}
	source := client.SourceFunc(func(context.Context) ([]string, error) { return wrong, nil })
	var err error
	m.Conn, err = client.Dial(client.Cluster{Servers: []string{"s1:1"}, Discovery: source, Dialer: dial})
	check(t, err)
	t.Cleanup(func() { m.Close() })
	return m
}

func (m *misledConn) call(within time.Duration) error {
	ctx, cancel := context.WithTimeout(context.Background(), within)
	defer cancel()
	_, err := pb.NewClusterServiceClient(m).Describe(ctx, &pb.DescribeRequest{})
	return err
}

func TestHearsayDoesNotKeepAConnFromAServerThatItKnows(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		conn := newMisledConn(t)
		time.AfterFunc(100*time.Millisecond, func() { conn.up.Store(true) })
		check(t, conn.call(time.Second))
	})
}

func TestAConnForgetsHearsayOnceItHasFoundTheCluster(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		conn := newMisledConn(t)
		if err := conn.call(3 * time.Second); err == nil || len(err.Error()) > 4000 || !strings.Contains(err.Error(), "s1:1") {
			t.Errorf("with the server down, the error is %.4000v", err)
		}
		conn.up.Store(true)
		check(t, conn.call(time.Minute))
		synctest.Wait()
		conn.wrongDials.Store(0)
		time.Sleep(10 * time.Second)
		if dials := conn.wrongDials.Load(); dials > 0 {
			t.Errorf("it dialed wrong addresses %d more times", dials)
		}
	})
}
