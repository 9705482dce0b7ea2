package callers

import (
	"fmt"
	"log/slog"
	"net"
	"strings"
	"testing"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/network/certs"
	"tenure/verify/bubble"
)

func TestAFloodOfRefusalsNeitherFillsTheLogNorHidesAnotherCaller(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		log := new(strings.Builder)
		l := NewLedger(Limits{Cores: 1, Connections: 10, Bytes: 1 << 30, Log: slog.New(slog.NewTextHandler(log, nil))})
		refuse := func(node string) {
			pipe, _ := net.Pipe()
			c := l.Enter(pipe)
			defer c.Close()
			c.Greet(&certs.Caller{Role: certs.Node, Name: node})
			c.LogRefusal(pb.Refuse(pb.Reason_FORBIDDEN, "no"))
		}
		for range 1000 {
			refuse("loud")
			time.Sleep(refusalLineEvery / 1000)
		}
		refuse("quiet")
		refuse("loud")
		if text := log.String(); strings.Count(text, "\n") != 3 || !strings.Contains(text, "name=quiet") || !strings.Contains(text, "times=1000") {
			t.Errorf("the log has:\n%s", text)
		}
		log.Reset()
		for i := range 1000 {
			refuse(fmt.Sprint(i))
		}
		if lines := strings.Count(log.String(), "\n"); lines > refusalLineBurst {
			t.Errorf("a thousand callers cost %d lines at once", lines)
		}
	})
}
