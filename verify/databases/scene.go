//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"time"
)

const (
	// noticeTime is how long Tenure has to notice what a verb has done. Each `tenure hold` looks at its database every two seconds.
	noticeTime = 5 * time.Second
	// failoverTime is how long a shard that was called healthy may take to fail over, on a crowded machine.
	failoverTime = 30 * time.Second

	// These are the symptoms that an exception can name.
	lostWrites     = "confirmed writes were lost"
	replicasDiffer = "the replicas differ"
	notWhole       = "the shard did not become whole"
	noFailover     = "`health --strict` passed, and the shard did not fail over"
)

// errVoid is the error of a story that has not reached its situation.
var errVoid = errors.New("void")

func orVoid(step func() error) func() error {
	return func() error {
		if err := step(); err != nil {
			return fmt.Errorf("%w: %w", errVoid, err)
		}
		return nil
	}
}

// A scene is a story as it runs, at the site's first shard. The blow's standby confirms, and its third lags.
type scene struct {
	blow
	verb    verb
	story   story
	subject *replica // What the verb is done to.
	// clients end the sessions that the verb has left open.
	clients []func()
	outcome string
}

// endings are what follows the verb.
var endings = map[string]func(*scene) error{
	"crash":  (*scene).crash,
	"move":   (*scene).move,
	"resume": func(s *scene) error { return inOrder(s.lapse, s.crash) },
}

// play begins with a standby that lags, since a wrong choice would otherwise lose nothing.
func (s *scene) play(ending func(*scene) error) error {
	var stalled error // It is told last, since an exception for it must hide no loss.
	return inOrder(
		orVoid(s.begin),
		orVoid(s.lag),
		orVoid(func() error { return s.step(s.verb.do, s.verb.script.do) }),
		func() error {
			err := ending(s)
			if err != nil && strings.HasPrefix(err.Error(), noFailover) {
				stalled, err = err, nil
				s.note("%v", stalled)
			}
			return err
		},
		s.recover,
		s.noneLost,
		s.contentsAgree,
		func() error { return stalled },
	)
}

// note puts a line in the story's log.
func (s *scene) note(format string, args ...any) {
	fmt.Fprintln(os.Stderr, time.Now().Format(timeOfDay), fmt.Sprintf(format, args...))
}

// within is [eventually] with less patience.
func (s *scene) within(limit time.Duration, try func() error) error {
	ctx, cancel := context.WithTimeout(s.ctx, limit)
	defer cancel()
	return eventually(ctx, try)
}

// begin leaves a healthy shard under load. What a verb saves is of an earlier reign.
func (s *scene) begin() (err error) {
	if err := s.start(s.ctx); err != nil {
		return err
	}
	if s.app, err = s.startApplication(s.ctx); err != nil {
		return err
	}
	if err := eventually(s.ctx, func() (err error) { s.primary, err = s.shards[0].primary(s.ctx); return err }); err != nil {
		return err
	}
	saves := s.verb.save != nil || s.verb.script.save != ""
	if saves {
		s.primary = s.primary.others()[0]
	}
	s.standby, s.third = s.primary.others()[0], s.primary.others()[1]
	s.subject = map[part]*replica{leading: s.primary, confirming: s.standby, lagging: s.third}[s.story.part]
	if saves {
		err = inOrder(
			func() error { return s.step(s.verb.save, s.verb.script.save) },
			func() error { return eventually(s.ctx, func() error { return s.manager.move(s.ctx, s.primary) }) },
			func() error { return s.mend(s.ctx) },
			func() error { return s.app.awaitWrites(s.ctx) },
		)
	}
	go s.app.keepWriting(s.primary.shard, s.primary.address(), s.primary) // This one never hears of a failover.
	return inOrder(func() error { return err }, func() error { return eventually(s.ctx, s.healthy) })
}

func (s *scene) healthy() error { return s.tenure().ask(s.ctx, "health", "--strict") }

// lag cuts the third off from the primary alone, until it lacks a confirmed write.
func (s *scene) lag() error {
	if err := inOrder(
		func() error { return s.cutOffStandby(s.third) },
		func() error { return s.app.awaitWrites(s.ctx) },
	); err != nil {
		return err
	}
	confirmed := s.app.confirmations(s.third.shard)
	written, err := s.third.written(s.ctx)
	if err == nil && !slices.ContainsFunc(confirmed, func(c confirmation) bool { return !slices.Contains(written, c.n) }) {
		return fmt.Errorf("%v lacks no confirmed write", s.third)
	}
	s.note("%v leads, %v confirms and %v lags", s.primary, s.standby, s.third)
	return err
}

// cutOffStandby breaks only its link to the story's first primary.
func (s *scene) cutOffStandby(r *replica) error {
	return r.machine.cutOffFromReplicas(s.standby.machine.host, s.third.machine.host)
}

// staysHealthy reports whether `health --strict` passes once Tenure has had time to notice. A harmless verb needs no such word.
func (s *scene) staysHealthy() bool {
	if !s.verb.onlyCrash {
		time.Sleep(noticeTime)
	}
	err := s.healthy()
	s.note("health --strict: %v", err)
	return err == nil || s.verb.harmless
}

// holder returns the replica that has the lease, or nil.
func (s *scene) holder() (holder *replica, err error) {
	var lease struct{ Holder string }
	err = eventually(s.ctx, func() error {
		printed, err := s.tenure().command(s.ctx, "lease", "get", s.primary.name, "--json").Output()
		s.note("%s", bytes.Join(bytes.Fields(printed), nil))
		return errors.Join(err, json.Unmarshal(printed, &lease))
	})
	for _, r := range s.primary.replicas {
		if r.machine.node == lease.Holder {
			return r, err
		}
	}
	return nil, err
}

// serving fails unless the health port of one of some replicas calls it the primary.
func (s *scene) serving(replicas ...*replica) error {
	client := http.Client{Timeout: time.Second, Transport: &http.Transport{DisableKeepAlives: true}}
	for _, r := range replicas {
		if answer, err := client.Get(fmt.Sprintf("http://%s:%d/primary/%s", r.machine.host, healthPort, r.name)); err == nil {
			if answer.Body.Close(); answer.StatusCode == http.StatusOK {
				return nil
			}
		}
	}
	return fmt.Errorf("none of %v is the primary", replicas)
}

// crash kills the holder's database. First that is left alone for a moment, so that whatever it confirms alone is lost.
func (s *scene) crash() error {
	healthy := s.staysHealthy()
	holder, err := s.holder()
	if err != nil {
		return err
	}
	if holder == nil { // The verb has ended the reign, and the shard waits.
		return s.awaitSuccessor(healthy, s.primary.replicas)
	}
	s.note("crashing %v", holder)
	return inOrder(
		orVoid(func() error { return holder.machine.cutOffFromReplicas() }),
		orVoid(func() error { time.Sleep(writeTime); return s.kill(holder) }),
		func() error {
			for _, r := range holder.others() {
				err = errors.Join(err, r.machine.reconnect())
			}
			return err
		},
		func() error { return s.awaitSuccessor(healthy, holder.others()) },
	)
}

// move orders the shard to the verb's subject, or away from it. Tenure may refuse a replica that lags, and one of a shard that is not healthy.
func (s *scene) move() error {
	healthy := s.staysHealthy()
	holder, err := s.holder()
	if err != nil {
		return err
	}
	to := s.subject
	if to == holder && to == s.standby {
		to = s.primary
	} else if to == holder {
		to = s.standby
	}
	if holder == nil {
		holder = s.primary
	}
	old, unreached := s.engine.dial(s.ctx, holder.address())
	ctx, cancel := context.WithTimeout(s.ctx, failoverTime)
	defer cancel()
	refusal := s.manager.move(ctx, to)
	s.note("the move from %v to %v: %v", holder, to, refusal)
	if refusal != nil && healthy && to != s.third {
		return fmt.Errorf("%s: %w", noFailover, refusal)
	}
	if refusal == nil && to != holder && unreached == nil && s.confirms(old) {
		return fmt.Errorf("%v confirmed a write after the shard had moved to %v", holder, to)
	}
	if err := s.awaitSuccessor(healthy, s.primary.replicas); refusal == nil || err != nil {
		return err
	}
	s.outcome += ", after a move that failed"
	return nil
}

func (s *scene) confirms(conn session) bool {
	defer conn.close()
	return s.app.write(s.primary.shard, conn, nil) == nil
}

// lapse takes the coordinators away until the primary has been demoted. When they return, its lease is still there to be resumed.
func (s *scene) lapse() error {
	return inOrder(
		orVoid(func() error { return lose(s.coordinators...) }),
		func() error {
			time.Sleep(s.TTL)
			since := time.Now()
			if time.Sleep(writeTime); slices.ContainsFunc(s.app.confirmations(s.primary.shard), func(c confirmation) bool { return c.sent.After(since) }) {
				return errors.New("a write was confirmed after the lease had lapsed")
			}
			return nil
		},
		orVoid(func() (err error) {
			for _, m := range s.coordinators {
				err = errors.Join(err, m.reconnect(), m.boot())
			}
			return err
		}),
		func() error {
			s.supervise(s.primary) // A demotion may end in a kill.
			err := s.within(replicaWait, func() error { return s.serving(s.primary.replicas...) })
			s.note("after the outage: %v", err) // The verb may be a good reason to wait. The crash asks whether Tenure says so.
			return nil
		},
	)
}

func (s *scene) supervise(r *replica) {
	if err := r.machine.boot(); err != nil {
		s.note("%v does not start: %v", r, err)
	}
}

// awaitSuccessor requires a failover of a shard that was called healthy. Any other is given the time to make a wrong choice.
func (s *scene) awaitSuccessor(healthy bool, among []*replica) error {
	serving := func() error { return s.serving(among...) }
	if !healthy {
		if s.outcome = "not healthy, and led"; s.within(replicaWait, serving) != nil {
			s.outcome = "not healthy, and waited"
		}
		return nil
	}
	s.outcome = "healthy, and led"
	err := s.within(failoverTime, serving)
	if err == nil {
		s.endClients() // They may be in the application's way.
		since := time.Now()
		err = s.within(failoverTime, func() error { return s.app.writeSince(s.primary.shard, since) })
	}
	if err != nil {
		return fmt.Errorf("%s: %w", noFailover, err)
	}
	return nil
}

func (s *scene) endClients() {
	for _, end := range s.clients {
		end()
	}
	s.clients = nil
}

// recover takes the verb back and ends every fault. The shard must then become whole with no order to Tenure.
func (s *scene) recover() error {
	s.note("%s; mending", s.outcome)
	s.endClients()
	if err := orVoid(func() error { return s.step(s.verb.undo, s.verb.script.undo) })(); err != nil {
		return err
	}
	if err := inOrder(func() error { return s.mend(s.ctx) }, func() error { return s.app.awaitRecovery(s.ctx) }); err != nil {
		return errors.Join(fmt.Errorf("%s: %w", notWhole, err), s.lostAnywhere())
	}
	return nil
}

// lostAnywhere tells a loss from a mere wait, in a shard that is not whole.
func (s *scene) lostAnywhere() error {
	if _, err := s.primary.shard.primary(s.ctx); err != nil {
		return nil
	}
	return s.noneLost()
}

func (s *scene) noneLost() error {
	lost, err := s.app.countLost(s.ctx)
	if lost > 0 {
		return fmt.Errorf("%s: %d", lostWrites, lost)
	}
	return err
}

// contentsAgree requires that each shard's replicas come to hold the same numbers, and none of another shard's.
func (s *scene) contentsAgree() error {
	s.app.stop()
	return s.within(failoverTime, func() error {
		owners := map[int64]*shard{}
		for _, sh := range s.shards {
			var first []int64
			for i, r := range sh.replicas {
				s.supervise(r)
				written, err := r.written(s.ctx)
				if slices.Sort(written); err != nil {
					return fmt.Errorf("%v cannot be read: %w", r, err)
				}
				if i == 0 {
					first = written
				} else if !slices.Equal(first, written) {
					return fmt.Errorf("%s: %v has %d numbers, and %v has %d", replicasDiffer, sh.replicas[0], len(first), r, len(written))
				}
			}
			for _, n := range first {
				if other := owners[n]; other != nil && other != sh {
					return fmt.Errorf("%s and %s have each other's data", other.name, sh.name)
				}
				owners[n] = sh
			}
		}
		return nil
	})
}
