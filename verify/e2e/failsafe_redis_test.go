//go:build linux && acceptance

package e2e

import (
	"bufio"
	"fmt"
	"net"
	"testing"
	"time"
)

// `go run ./verify/databases compare redis --failsafe --rows outage` times this.
func TestAcceptanceRedisConfirmsWritesThroughAnOutage(t *testing.T) {
	p := newPair(t)
	var all []*driven
	for number := 1; number <= 2; number++ {
		d := p.undriven(number)
		d.configure("copies=2 members=db-1,db-2")
		flags := append(p.failsafe(d.name, number), "--node", d.name, "--address", d.host(), "--shards-file", d.name+"/shards")
		d.process = p.hold(`tenure=$1; shift 7; exec "$tenure" hold "$@"`, d.name, flags...)
		d.prints("msg=(leading|following)")
		all = append(all, d)
	}
	primary := all[0]
	primary.prints("the quorum is set")
	p.comesToPrint("covers 1 shard", "health")
	p.redisSays(primary.host(), "16379", "state=online", "INFO", "replication")
	p.redisSays(primary.host(), "16379", "OK", "SET", "key", "first")

	conn := must(net.Dial("tcp", primary.host()+":16379"))
	defer conn.Close()
	answers := bufio.NewReader(conn)
	says := func(command, want string) {
		check(t, conn.SetDeadline(time.Now().Add(patience)))
		fmt.Fprint(conn, command, "\r\n")
		if got, err := answers.ReadString('\n'); got != want+"\r\n" {
			t.Fatalf("%s gave %q, %v", command, got, err)
		}
	}
	write := func() {
		says("SET key value", "+OK")
		says("WAIT 1 0", ":1")
	}
	says("AUTH "+password, "+OK")
	p.outlast(write)
	p.comesToPrint("covers 1 shard", "health")
	write()
	neverPrinted(t, primary.process, "stepping down")
}
