package network

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/google/nftables/xt"

	"tenure/internal/process/punctual"
)

const (
	// Whoever lets a packet go also delivers it, which one thread can do about 150,000 times a second. A pair of
	// addresses always has the same queue, so its packets stay in order.
	queuesPerDistance = 3
	// The queues are polled so many times in the shortest delay, within bounds. A delay is right to within one such step.
	stepsPerDelay    = 16
	minStep, maxStep = 200 * time.Microsecond, time.Millisecond
)

// A Distance delays every packet between two sets of addresses by half of a round trip.
type Distance struct {
	Between   [2][]Span
	RoundTrip time.Duration
}

// Delay imposes the distances for as long as the private namespace lasts. A packet that matches several takes the first.
// Packets stop passing when ctx ends.
//
// Not every kernel has netem, so the packets wait in netfilter's queues. They stay in the kernel, and the lab sees only their numbers.
func (f *Firewall) Delay(ctx context.Context, distances []Distance) (err error) {
	for lane := range uint16(queuesPerDistance) {
		err = errors.Join(err, holdPackets(ctx, lane, distances))
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.delaying = true
	table := f.conn.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "delays"})
	chain := f.addChain(table, "travelling", nftables.ChainHookPrerouting)
	for i, d := range distances {
		first := uint16(i * queuesPerDistance)
		one, err1 := f.addSet(table, fmt.Sprint("one", i), d.Between[0])
		other, err2 := f.addSet(table, fmt.Sprint("other", i), d.Between[1])
		err = errors.Join(err, err1, err2)
		info := make(xt.Unknown, 8) // struct xt_NFQ_info_v1, padded.
		binary.NativeEndian.PutUint16(info, first)
		binary.NativeEndian.PutUint16(info[2:], queuesPerDistance)
		enqueue := []expr.Any{&expr.Target{Name: "NFQUEUE", Rev: 1, Info: &info}}
		f.addStatement(chain, between(one, other), enqueue)
		f.addStatement(chain, between(other, one), enqueue)
	}
	if err = errors.Join(err, f.conn.Flush()); err != nil {
		return fmt.Errorf("delays need the kernel's NFQUEUE target and nft_compat: %w", err)
	}
	return nil
}

// holdPackets serves one queue of each distance, until ctx ends.
func holdPackets(ctx context.Context, lane uint16, distances []Distance) error {
	step := maxStep
	for _, d := range distances {
		step = max(minStep, min(step, d.RoundTrip/2/stepsPerDelay))
	}
	var queues []*queue
	for i, d := range distances {
		// On average a packet waits half a step to be noticed, and as long again to be let go.
		q, err := openQueue(uint16(i*queuesPerDistance)+lane, d.RoundTrip/2-step)
		if err != nil {
			return err
		}
		context.AfterFunc(ctx, func() { q.Close() })
		queues = append(queues, q)
	}
	go func() {
		sleeper := punctual.NewSleeper()
		defer sleeper.Close()
		for ; ctx.Err() == nil; sleeper.Sleep(step) {
			for _, q := range queues {
				q.poll()
			}
		}
	}()
	return nil
}
