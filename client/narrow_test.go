package client_test

import (
	"context"
	"crypto/tls"
	"net"
	"testing"
	"time"

	"tenure/client"
)

// A trickle brings at most 16 KiB a second.
type trickle struct{ net.Conn }

func (c trickle) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p[:min(len(p), 1<<10)])
	time.Sleep(time.Duration(n) * time.Second / (16 << 10))
	return n, err
}

func TestASessionIsNotTakenForDeadWhileALargeAnswerArrives(t *testing.T) {
	c := newCluster(t)
	cfg := client.Config{Name: "a", TTL: time.Minute, Cluster: c.way()}
	cfg.Tuning.CallTimeout = patience
	cfg.Cluster.Dialer = func(ctx context.Context, address string) (net.Conn, error) {
		conn, err := c.way().Dialer(ctx, address)
		return trickle{conn}, err
	}
	node := c.join(t, cfg)
	_, err := acquire(t, node, "orders").Put(patient(t), "k", make([]byte, 96<<10))
	check(t, err)
	_, err = node.Get(patient(t), "orders", "k")
	check(t, err)
}

// A mute connection is accepted, and says nothing. It tells of the first keep-alive that is asked of it.
type mute struct {
	net.Conn
	probed chan net.KeepAliveConfig
}

func (m mute) SetKeepAliveConfig(config net.KeepAliveConfig) error {
	select {
	case m.probed <- config:
	default:
	}
	return nil
}

// A machine that has restarted resets the connection when the probe arrives.
func TestASilentHandshakeIsProbed(t *testing.T) {
	t.Parallel()
	probed := make(chan net.KeepAliveConfig, 1)
	way := client.Cluster{Servers: []string{"s1:1"}, ID: "ours", Log: quiet, TLS: &tls.Config{ServerName: "s1"}}
	way.Dialer = func(context.Context, string) (net.Conn, error) {
		ours, _ := net.Pipe()
		return mute{ours, probed}, nil
	}
	go client.Join(t.Context(), client.Config{Name: "a", Cluster: way, Margin: client.NoMargin})
	if config := receive(t, probed); !config.Enable || config.Idle > 2*time.Second {
		t.Errorf("the probe is %+v", config)
	}
}
