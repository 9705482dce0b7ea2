package client

import "sync"

// A nodeLock guards a Node. Go hands a busy mutex on in order of arrival, so a heartbeat would wait for every caller, reading and
// release that had come before it. Those therefore line up outside, and a heartbeat waits for one of them at most.
type nodeLock struct {
	line  sync.Mutex
	ahead sync.Mutex // The timer and the sessions take only this.
}

func (l *nodeLock) Lock() {
	l.line.Lock()
	l.ahead.Lock()
}

func (l *nodeLock) Unlock() {
	l.ahead.Unlock()
	l.line.Unlock()
}
