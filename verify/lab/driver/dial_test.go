package driver

import (
	"io"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
)

// If a handshake kept the only turn, the next would never begin, and the test would be found deadlocked.
func TestAHandshakeHasItsTurnOnlyWhileItComputes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		all := &handshakes{turns: make(chan struct{}, 1)}
		begin := func() (ours, theirs net.Conn) {
			ours, theirs = net.Pipe()
			go io.Copy(io.Discard, theirs)
			return all.begin(ours), theirs
		}
		abandoned, _ := begin()
		abandoned.Close()

		waiting, server := begin()
		defer waiting.Close()
		waiting.Write([]byte("hello"))
		var heard atomic.Bool
		go func() {
			waiting.Read(make([]byte, 1))
			heard.Store(true)
			waiting.Write([]byte("finished"))
			waiting.Read(make([]byte, 1))
		}()

		computing, _ := begin()
		server.Write([]byte{0})
		if synctest.Wait(); heard.Load() {
			t.Error("two handshakes computed at once")
		}
		computing.Close()
		server.Write([]byte{0})
		if synctest.Wait(); len(all.turns) != 0 {
			t.Error("a connection took a turn after its handshake")
		}
	})
}
