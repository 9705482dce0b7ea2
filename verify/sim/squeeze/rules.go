package squeeze

import (
	"fmt"
	"time"

	"tenure/verify/sim/world"
)

// The rules, as a Violation names them.
const (
	ruleBounded = "the work that waits is bounded"
	ruleNoMore  = "slowness adds no load"
	ruleWindow  = "a node keeps to its window"
	ruleLeases  = "no healthy lease is lost"
	rulePrompt  = "no write waits unseen"
	ruleCalm    = "calm returns"
)

// Rules lists them.
var Rules = []string{ruleBounded, ruleNoMore, ruleWindow, ruleLeases, rulePrompt, ruleCalm}

const (
	// All servers together may hold this many calls for each node: what it sends in the 2 s of the promise.
	maxWaitingEach = 32
	// In any second nodes may send this many times their calm rate of messages and dials.
	maxAmplification = 1.5
	// Calm must have returned this long after the squeeze. Then every shard is led, and nothing is refused or
	// waits for longer than calmWait.
	calmWithin = 3 * time.Second
	calmWait   = 500 * time.Millisecond
)

func (r *Result) calmSeconds() int { return int(calmTime / time.Second) }
func (r *Result) squeezeEnd() int  { return int((calmTime + r.Lasts) / time.Second) }

// judge notes the first breach of each rule.
func (r *Result) judge() {
	calmRate := 0.0
	for _, s := range r.Seconds[:r.calmSeconds()] {
		calmRate += float64(s.Messages+s.Dials) / calmTime.Seconds()
	}
	for i, s := range r.Seconds {
		if waiting := s.Backlog.Total(); waiting > maxWaitingEach*r.Nodes {
			r.breaks(s, ruleBounded, "the servers hold %d calls for each node", waiting/r.Nodes)
		}
		if times := float64(s.Messages+s.Dials) / calmRate; times > maxAmplification {
			r.breaks(s, ruleNoMore, "nodes send %.2f times their calm rate", times)
		}
		if s.Overdrawn > 0 {
			r.breaks(s, ruleWindow, "%d writes are added to full windows", s.Overdrawn)
		}
		if s.Lapsed > 0 && r.heartbeatsAfforded() >= r.Heartbeats {
			r.breaks(s, ruleLeases, "the %d leases lapse %d times in all", r.Nodes*r.leasesEach(), r.Lapsed())
		}
		if s.SheddableWait > world.Promptly {
			r.breaks(s, rulePrompt, "a call that may be shed has had neither an answer nor a refusal for %v", s.SheddableWait.Round(time.Millisecond))
		}
		if mustBeCalm := i < r.calmSeconds() || i >= r.squeezeEnd()+int(calmWithin/time.Second); mustBeCalm && !s.calm() {
			r.breaks(s, ruleCalm, "%d shards are unled, %d calls are refused or fail, and one has waited %v", s.Unled, s.Refused+s.Failed, s.longestWait().Round(time.Millisecond))
		}
	}
}

func (r *Result) breaks(s Second, rule, format string, args ...any) {
	for _, v := range r.Broken {
		if v.Promise == rule {
			return
		}
	}
	r.Broken = append(r.Broken, &world.Violation{At: s.At, Promise: rule, Detail: fmt.Sprintf(format, args...)})
}

func (s *Second) longestWait() time.Duration {
	return max(s.RenewalWait, s.SheddableWait, s.PatientWait)
}

func (s *Second) calm() bool { return s.Unled+s.Refused+s.Failed == 0 && s.longestWait() <= calmWait }

// Lapsed counts the times that a node had to stop acting on a lease.
func (r *Result) Lapsed() (lapsed int) {
	for _, s := range r.Seconds {
		lapsed += s.Lapsed
	}
	return lapsed
}
