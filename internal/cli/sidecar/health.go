package sidecar

import (
	"errors"
	"fmt"
	"net"
	"net/http"
)

// serveHealth answers proxies and probes, with 200 only while the database has the role that they ask about.
func (s *sidecar) serveHealth() (enough func(), _ error) {
	if s.options.HealthAddress == "" {
		return func() {}, nil
	}
	listener, err := net.Listen("tcp", s.options.HealthAddress)
	if err != nil {
		return func() {}, fmt.Errorf("--health-listen: %w", err)
	}
	mux := http.NewServeMux()
	for role, check := range map[string]func(*keeper) error{"primary": (*keeper).isPrimary, "replica": (*keeper).isReplica} {
		mux.HandleFunc("/"+role+"/{shard...}", func(w http.ResponseWriter, r *http.Request) { // HAProxy's default method is OPTIONS.
			w.Header().Set("Cache-Control", "no-store")
			if k := s.keeperOf(r.PathValue("shard")); k == nil {
				http.Error(w, "the node has no replica of that shard", http.StatusServiceUnavailable)
			} else if err := check(k); err != nil {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
			} else {
				fmt.Fprintln(w, role)
			}
		})
	}
	server := &http.Server{Handler: mux, ReadHeaderTimeout: callTime, WriteTimeout: longestCommit, IdleTimeout: longestCommit}
	go server.Serve(listener)
	return func() { server.Close() }, nil
}

// isPrimary reads the lease's clock, and so is right even just after the process was frozen.
func (k *keeper) isPrimary() error {
	if r := k.serving.Load(); r == nil || !r.lease.Held() {
		return errors.New("the database does not lead")
	}
	return nil
}

// keepLooking notices a driver's standby that hangs or has lost its primary, on which an operator would otherwise count. It asks only
// the database, and takes its turn among the machine's rounds.
func (k *keeper) keepLooking() {
	for k.db.Driven && pause(k.life, settleTime) == nil && k.awaitRound(nil) {
		_ = k.isReplica() // isReplica records what it finds in the standby.
	}
}

// isReplica fails unless the database is a sound standby. It asks a driver afresh each time. Anybody may reach the health port, so it runs
// no hook, and gives the reasons only to the log.
func (k *keeper) isReplica() error {
	s, era := k.note(func(*standby) {})
	sound := s.isReplica() && k.life.Err() == nil && k.obstacle() == nil
	if sound && k.db.Driven {
		if err := k.follow(era, s.holder, k.db.CheckTime); err != nil {
			sound = false
			k.note((*standby).forgetHolder)
		}
	}
	if !sound {
		return errors.New("the database is not a sound standby")
	}
	return nil
}
