package spool

import (
	"bytes"
	"crypto/rand"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func overTCP() (ours, theirs net.Conn) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	return must(net.Dial("tcp", l.Addr().String())), must(l.Accept())
}

// The first half is more than the sockets hold, and nobody reads it. The second is written while the first drains.
func TestWritesNeverWaitAndKeepTheirOrder(t *testing.T) {
	for _, pair := range []func() (net.Conn, net.Conn){overTCP, net.Pipe} {
		ours, theirs := pair()
		defer ours.Close()
		defer theirs.Close()
		c, sent, got := Over(ours), make([]byte, 32<<20), make([]byte, 32<<20)
		rand.Read(sent)
		write := func(b []byte) {
			for piece := range slices.Chunk(b, 300_001) {
				must(c.Write(piece))
				time.Sleep(crowded)
			}
		}
		write(sent[:len(sent)/2])
		go write(sent[len(sent)/2:])
		must(io.ReadFull(theirs, got))
		if !bytes.Equal(got, sent) {
			t.Errorf("what was read from a %T is not what was written", ours)
		}
	}
}

type failing struct {
	*net.TCPConn
	writes atomic.Int64
}

func (f *failing) Write([]byte) (int, error) {
	f.writes.Add(1)
	return 0, io.ErrShortWrite
}

func TestAWrappersFailureEndsReadsAndWrites(t *testing.T) {
	ours, theirs := overTCP()
	defer theirs.Close()
	wrapper := &failing{TCPConn: ours.(*net.TCPConn)}
	c := Over(wrapper)
	must(c.Write([]byte("a")))
	if _, err := c.Read(make([]byte, 1)); err == nil {
		t.Error("a read succeeded")
	}
	if _, err := c.Write([]byte("b")); err != io.ErrShortWrite || wrapper.writes.Load() != 1 {
		t.Errorf("the next write says %v, and the wrapper has had %d", err, wrapper.writes.Load())
	}
}
