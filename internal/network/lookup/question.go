package lookup

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

const (
	// A fleet that asks all at once overflows a name server's queue, and the resolver would wait 5 s for each lost
	// packet. So the nth query of a look-up is joined by another after n to 3n times this.
	askAgainAfter = 150 * time.Millisecond
	// recent is how long the outcome of a look-up stands in for that of the next, which is slow.
	recent = 10 * time.Second
)

// ErrPending says that a look-up goes on, so that a later call may have its answer.
var ErrPending = errors.New("no name server has answered yet")

// A question is the records of one kind for one name, with at most one look-up under way.
type question[T any] struct {
	name    string
	query   func(ctx context.Context, name string) ([]T, error)
	learned chan<- struct{} // It is told of each answer, if it has room.

	mu      sync.Mutex
	records []T           // The last answer.
	err     error         // How the last look-up ended,
	ended   time.Time     // and when.
	began   time.Time     // When the latest look-up began.
	done    chan struct{} // It is closed when that one ends, and is nil afterwards.
}

// begin starts a look-up, or joins the one under way.
func (q *question[T]) begin() (done <-chan struct{}) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.done == nil {
		q.done = make(chan struct{})
		q.began = time.Now()
		go func() { q.settle(q.insist()) }()
	}
	return q.done
}

type result[T any] struct {
	records []T
	err     error
}

// insist starts one query after another, and returns the result of the first to end. The resolver's own timeouts see that one does.
func (q *question[T]) insist() ([]T, error) {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	results := make(chan result[T])
	for gap := askAgainAfter; ; gap += askAgainAfter {
		go func() {
			records, err := q.query(ctx, q.name)
			select {
			case results <- result[T]{records, err}:
			case <-ctx.Done():
			}
		}()
		select {
		case r := <-results:
			return r.records, r.err
		case <-time.After(gap + rand.N(2*gap)):
		}
	}
}

func (q *question[T]) settle(records []T, err error) {
	q.learn(records, err)
	q.mu.Lock()
	defer q.mu.Unlock()
	close(q.done)
	q.done = nil
}

func (q *question[T]) learn(records []T, err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if len(records) > 0 {
		q.records = records
		select {
		case q.learned <- struct{}{}:
		default:
		}
	}
	q.err = err
	q.ended = time.Now()
}

// await waits for a look-up to end. If there is an earlier answer, it waits only until the look-up has lasted for the patience.
func (q *question[T]) await(ctx context.Context, done <-chan struct{}, patience time.Duration) ([]T, error) {
	var impatient <-chan time.Time
	if records, _ := q.last(); records != nil {
		impatient = time.After(patience - q.sinceAsked())
	}
	select {
	case <-done:
	case <-impatient:
	case <-ctx.Done():
	}
	return q.last()
}

// last returns the last answer, with an error unless the name servers have lately given it.
func (q *question[T]) last() ([]T, error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if time.Since(q.ended) > recent {
		return slices.Clone(q.records), fmt.Errorf("lookup %s: %w", q.name, ErrPending)
	}
	return slices.Clone(q.records), q.err
}

func (q *question[T]) sinceAsked() time.Duration {
	q.mu.Lock()
	defer q.mu.Unlock()
	return time.Since(q.began)
}

// suppose takes an answer that another process was given, if this one has had none.
func (q *question[T]) suppose(records []T) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.records == nil && len(records) > 0 {
		q.records = records
	}
}
