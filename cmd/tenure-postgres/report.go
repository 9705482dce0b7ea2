//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"sync"
	"time"
)

// vitals are what the parts of `run` have to say of themselves.
type vitals struct {
	mu     sync.Mutex
	holder primary
	// probing is when the commit that the primary is waiting for began, and committed when the last one ended. Either may be zero.
	probing, committed time.Time
	probed             lsn // Where the record of that one ends.
	trouble            error
	troubled, logged   time.Time
}

func (v *vitals) setHolder(p primary) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.holder = p
}

func (v *vitals) knownHolder() primary {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.holder
}

// beginProbe goes on timing a commit that has failed.
func (v *vitals) beginProbe() {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.probing = cmp.Or(v.probing, time.Now())
}

// endProbe is given zero if there has been no commit, and none is awaited.
func (v *vitals) endProbe(end lsn) {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.probing, v.committed, v.probed = time.Time{}, time.Time{}, end
	if end != 0 {
		v.committed = time.Now()
	}
}

func (v *vitals) lastProbe() lsn {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.probed
}

func (v *vitals) commitWait() time.Duration {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.probing.IsZero() {
		return 0
	}
	return time.Since(v.probing)
}

func (v *vitals) committing() bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return time.Since(v.committed) < answerTime
}

// complain notes why something will have to be tried again, if it will. One that is repeated is logged only now and then.
func (v *vitals) complain(ctx context.Context, err error) {
	if err == nil || ctx.Err() != nil {
		return
	}
	v.mu.Lock()
	repeated := v.trouble != nil && v.trouble.Error() == err.Error() && time.Since(v.logged) < patience
	v.trouble, v.troubled = err, time.Now()
	if !repeated {
		v.logged = v.troubled
	}
	v.mu.Unlock()
	if !repeated {
		slog.Warn("will try again", "error", err)
	}
}

func (v *vitals) troubleWithin(age time.Duration) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if time.Since(v.troubled) > age {
		return nil
	}
	return v.trouble
}

// A report is a node's account of itself, for people and for their tools. No promise rests on one.
type report struct {
	Shard   string `json:"shard"`
	Node    string `json:"node"`
	Address string `json:"address"`
	Role    string `json:"role"`
	// Token is that of the latest reign that its WAL has reached.
	Token    uint64 `json:"token"`
	Received lsn    `json:"received"`
	Replayed lsn    `json:"replayed"`
	// Whole means that its server answers, and that its promise would count.
	Whole      bool `json:"whole"`
	Committing bool `json:"committing"`
	// LockedOut means that its server no longer lets tenure-postgres in, which a failover needs.
	LockedOut bool `json:"locked_out"`
	// PendingRestart is the settings whose new values the server has yet to take up.
	PendingRestart []string `json:"pending_restart"`
	// Mistakes are settings that would keep the server from starting, or that could lose rows.
	Mistakes []string `json:"mistakes"`
	Trouble  string   `json:"trouble,omitzero"`
}

// The roles in a report.
const (
	isPrimary   = "primary"
	isReplica   = "replica" // It streams from the holder.
	isWaiting   = "waiting" // It is a standby that does not.
	isStarting  = "starting"
	isRewinding = "rewinding"
	isCloning   = "cloning"
	isDown      = "down"
	unreachable = "unreachable"
)

// A reporter makes reports, through one session however many are asked for.
type reporter struct {
	node  *node
	shard string

	mu    sync.Mutex
	local session
}

func (r *reporter) isPrimary() bool {
	holder := r.node.vitals.knownHolder()
	return holder.address == r.node.Address && r.node.leads(holder.token)
}

// report has the settings only if it is asked for them, since PostgreSQL reads its files again to answer.
func (r *reporter) report(ctx context.Context, settings bool) report {
	ctx, cancel := context.WithTimeout(ctx, answerTime/2) // Less than whoever asks will wait.
	defer cancel()
	r.mu.Lock()
	defer r.mu.Unlock()
	n := r.node
	out := report{Shard: r.shard, Node: n.Name, Address: n.Address}
	var streaming, paused bool
	const query = `select greatest(pg_last_wal_receive_lsn(), pg_last_wal_replay_lsn()) - '0/0', pg_last_wal_replay_lsn() - '0/0',
			exists (select from pg_stat_wal_receiver where status = 'streaming'), pg_is_wal_replay_paused() where pg_is_in_recovery()
		union all select pg_current_wal_lsn() - '0/0', pg_current_wal_lsn() - '0/0', false, false where not pg_is_in_recovery()`
	silent := r.local.ask(ctx, query, &out.Received, &out.Replayed, &streaming, &paused)
	h, unknown := knownHistory()
	if unknown == nil {
		out.Token = h.positionAt(out.Received).Reign
	}
	out.Role = r.role(silent == nil, streaming)
	unfit := cmp.Or(checkDoubt(), unknown)
	out.Whole = silent == nil && unfit == nil
	out.Committing = out.Role == isPrimary && n.vitals.committing()
	if settings && silent == nil {
		out.PendingRestart, out.Mistakes, silent = reviewSettings(ctx, &r.local)
	}
	if settings { // With a new session, since one that is open outlasts its password.
		if err := refusal(ask(ctx, n.Address, "select")); err != nil {
			out.LockedOut, out.Mistakes = true, append(out.Mistakes, err.Error())
		}
	}

	trouble := cmp.Or(unfit, silent)
	switch waited := n.vitals.commitWait(); {
	case waited > answerTime/2:
		trouble = fmt.Errorf("a commit has waited %.0f s for a standby, or for the disk", waited.Seconds())
	case paused:
		trouble = errors.New("replay is paused")
	case out.Committing:
		trouble = cmp.Or(trouble, n.vitals.troubleWithin(answerTime)) // Such as marks that cannot be recorded.
	case out.Role != isReplica:
		trouble = cmp.Or(checkDoubt(), n.vitals.troubleWithin(patience+answerTime), unknown, recentLastWords(), silent)
	}
	if trouble != nil {
		out.Trouble = trouble.Error()
	}
	return out
}

// recentLastWords is for a server that has started and soon ended, or whose attempts to stream do.
func recentLastWords() error {
	if log, err := os.Stat(logFile); err != nil || time.Since(log.ModTime()) > answerTime {
		return nil
	}
	return lastWords()
}

func (r *reporter) role(answers, streaming bool) string {
	n := r.node
	switch {
	case r.isPrimary():
		return isPrimary
	case n.cloning.Load():
		return isCloning
	case exists(rewindingFile):
		return isRewinding
	case !n.running():
		return isDown
	case !answers:
		return isStarting
	case streaming && following(n.vitals.knownHolder()).isSaved():
		return isReplica
	}
	return isWaiting
}
