package client

import (
	"os"
	"syscall"
	"time"

	pb "tenure/api/tenure/v1"
)

// An overrun is logged before OnOverrun is called, which may end the process. But a log can block, and from a lease's deadline to the next
// grant there is only 2% of the ttl. So the log is given an eighth of that, at the shortest ttl.
const overrunLogTime = pb.MinTTL / 400

// Die is a [Config.OnOverrun] that kills the process, with no deferred call or signal handler to delay it.
func Die(*Lease) {
	_ = syscall.Kill(os.Getpid(), syscall.SIGKILL) // The first process of a container cannot be killed from within.
	os.Exit(1)
}

// watchForOverrun is called when a Lease has ended. It sounds the alarm if the Lease's time runs out before its
// holder has said that it has stopped, by Release or by returning from OnLease.
func (c *Config) watchForOverrun(l *Lease, returned <-chan struct{}) {
	for l.Remaining() > 0 {
		select {
		case <-time.After(l.Remaining()):
		case <-l.voided():
		case <-returned:
			return
		}
	}
	select {
	case <-returned:
		return
	default:
	}
	if l.released.Load() {
		return
	}
	logged := make(chan struct{})
	go func() {
		defer close(logged)
		c.Cluster.log().Error("OnLease is still running and its lease has no time left, so the shard may have two leaders",
			"node", c.Name, "shard", l.shard, "token", l.Token(), "margin", c.Margin, "ended", l.Err())
	}()
	select {
	case <-logged:
	case <-time.After(overrunLogTime):
	}
	if c.OnOverrun != nil {
		c.OnOverrun(l)
	}
}
