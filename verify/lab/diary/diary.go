// Package diary reads what was done to servers that the lab did not start, and adds it to a record.
// Without it the judge cannot tell a server that was switched off from one that failed to answer.
//
// A diary is text that a shell script can write. Each line begins with the seconds since the timed
// period began, and the lines may come in any order.
//
//	-80   started  s1              also: newcomer (a start on an empty disk), killed, exited,
//	                               paused, resumed, stalled, freed
//	-79   used     s1  0.4  120    its process's CPU seconds so far, and its anonymous megabytes
//	10    catchup  swap  17.2      a change or a start, and the seconds until it was done
//	50    event    cut             something whose aftermath the report is to show
//	90    excuse   blackout  10    the same, with an excuse_s
package diary

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	"tenure/verify/history"
	"tenure/verify/lab/workload"
)

var conditions = []history.Condition{
	history.Started, history.Killed, history.Exited, history.Paused, history.Resumed, history.Stalled, history.Freed,
}

// Add adds a diary to the notes of its run.
func Add(notes *history.Notes, text string) error {
	began := slices.IndexFunc(notes.Marks, func(m history.Mark) bool { return m.Phase == history.Began })
	if began < 0 || len(notes.Setups) == 0 {
		return errors.New("the record has no timed period to count from")
	}
	for i, line := range strings.Split(text, "\n") {
		if words := strings.Fields(line); len(words) > 0 {
			if err := add(notes, notes.Marks[began].At, words); err != nil {
				return fmt.Errorf("line %d: %w", i+1, err)
			}
		}
	}
	return nil
}

func add(notes *history.Notes, began history.Time, words []string) error {
	if len(words) < 3 {
		return errors.New("it needs a time, a verb and a name")
	}
	n, err := numbers(slices.Concat(words[:1], words[3:]))
	if err != nil {
		return err
	}
	at, verb, name, n := began+seconds(n[0]), words[1], words[2], n[1:]
	switch now := history.Condition(verb); {
	case slices.Contains(conditions, now) && len(n) == 0:
		notes.Add(history.ServerChange{At: at, Server: name, Now: now})
	case verb == "newcomer" && len(n) == 0:
		notes.Add(history.ServerChange{At: at, Server: name, Now: history.Started, Newcomer: true})
	case verb == "used" && len(n) == 2:
		notes.Add(history.Usage{At: at, Process: name, CPU: seconds(n[0]), Memory: int64(n[1] * 1e6)})
	case verb == "event" && len(n) == 0:
		fire(notes, at, name, 0)
	case verb == "excuse" && len(n) == 1:
		fire(notes, at, name, seconds(n[0]))
	case verb == "catchup" && len(n) == 1:
		e := fire(notes, at, name, 0)
		notes.Add(history.Step{At: at, Event: e, Stage: history.CatchingUp}, history.Step{At: at + seconds(n[0]), Event: e, Stage: history.CaughtUp})
	default:
		return fmt.Errorf("there is no verb %q that takes %d numbers", verb, len(n))
	}
	return nil
}

// fire adds an event to the timeline, and returns its place there.
func fire(notes *history.Notes, at history.Time, id string, excuse time.Duration) int {
	e := len(notes.Setups[0].Timeline)
	for i := range notes.Setups {
		s := &notes.Setups[i]
		s.Timeline = append(s.Timeline, history.Event{ID: id, Do: string(workload.Elsewhere), Excuse: excuse})
	}
	notes.Add(history.Step{At: at, Event: e, Stage: history.Fired})
	return e
}

func numbers(words []string) (all []float64, err error) {
	for _, word := range words {
		n, err := strconv.ParseFloat(word, 64)
		if err != nil || math.IsNaN(n) || math.IsInf(n, 0) {
			return nil, fmt.Errorf("%q is not a number", word)
		}
		all = append(all, n)
	}
	return all, nil
}

func seconds(s float64) time.Duration { return time.Duration(s * float64(time.Second)) }
