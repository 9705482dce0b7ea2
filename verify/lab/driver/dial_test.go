package driver

import (
	"net"
	"slices"
	"testing"
	"testing/synctest"

	"tenure/internal/spool"
)

func TestTheGateLetsTheMostUrgentThroughFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g gate
		var order []urgency
		g.enter(reading)
		for _, u := range []urgency{redialing, starting, reading, standing, starting} {
			go func() {
				g.enter(u)
				order = append(order, u)
				g.leave()
			}()
			synctest.Wait()
		}
		if len(order) > 0 {
			t.Fatalf("%v went through while the gate was busy", order)
		}
		g.leave()
		synctest.Wait()
		if want := []urgency{reading, standing, starting, starting, redialing}; !slices.Equal(order, want) || g.busy {
			t.Fatalf("the order was %v; want %v", order, want)
		}
	})
}

func TestAHandshakeWaitsAtTheGateHoweverSmallItsFirstRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var g gate
		near, far := net.Pipe()
		c := &gated{Conn: spool.Over(near), gate: &g, nextRead: greeting}
		reads := make(chan error, 2)
		readAByte := func() {
			go func() {
				_, err := c.Read(make([]byte, 1))
				reads <- err
			}()
			if _, err := far.Write([]byte{22}); err != nil {
				t.Fatal(err)
			}
			synctest.Wait()
		}
		g.enter(reading)
		if readAByte(); len(reads) != 0 {
			t.Error("the handshake went through while the gate was busy")
		}
		g.leave()
		synctest.Wait()
		g.enter(reading)
		if readAByte(); len(reads) != 2 {
			t.Error("a later small read was kept waiting")
		}
		g.leave()
	})
}
