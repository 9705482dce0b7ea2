package network

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"time"

	"github.com/florianl/go-nfqueue/v2"
	"github.com/google/nftables"
	"github.com/google/nftables/expr"
	"github.com/google/nftables/xt"
	"github.com/mdlayher/netlink"

	"tenure/internal/mailbox"
	"tenure/internal/punctual"
)

const (
	// Whoever lets a packet go also delivers it, which one thread can do about 150,000 times a second. A pair of
	// addresses always has the same queue, so its packets stay in order.
	queuesPerDistance = 2
	// packetsInFlight is a second of that and more, and the kernel's notices of them take about 1 KB each while they are unread.
	packetsInFlight = 1 << 18
	noticeBytes     = 64 << 20
	// Packets that fall due within releaseStep of each other are let go together.
	releaseStep = 200 * time.Microsecond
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
	f.mu.Lock()
	defer f.mu.Unlock()
	f.delaying = true
	table := f.conn.AddTable(&nftables.Table{Family: nftables.TableFamilyIPv4, Name: "delays"})
	chain := f.addChain(table, "travelling", nftables.ChainHookPrerouting)
	for i, d := range distances {
		first := uint16(i * queuesPerDistance)
		for queue := range uint16(queuesPerDistance) {
			err = errors.Join(err, holdPackets(ctx, first+queue, d.RoundTrip/2))
		}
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

type heldPacket struct {
	id  uint32
	due time.Time
}

func holdPackets(ctx context.Context, number uint16, delay time.Duration) error {
	queue, err := nfqueue.Open(&nfqueue.Config{
		NfQueue: number, MaxQueueLen: packetsInFlight, Copymode: nfqueue.NfQnlCopyMeta, Flags: nfqueue.NfQaCfgFlagGSO,
	})
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { queue.Close() })
	held := mailbox.New[heldPacket]()
	go releasePackets(ctx, queue, held)
	arrived := func(packet nfqueue.Attribute) int {
		held.Put(heldPacket{*packet.PacketID, time.Now().Add(delay)})
		return 0
	}
	goOn := func(error) int { return 0 } // The next release covers a packet whose notice was unreadable.
	return errors.Join(queue.Con.SetReadBuffer(noticeBytes), queue.SetOption(netlink.NoENOBUFS, true), queue.RegisterWithErrorFunc(ctx, arrived, goOn))
}

func releasePackets(ctx context.Context, queue *nfqueue.Nfqueue, held *mailbox.Box[heldPacket]) {
	sleeper := punctual.NewSleeper()
	defer sleeper.Close()
	for {
		select {
		case <-ctx.Done():
			return
		case <-held.Ready():
		}
		for waiting := held.TakeAll(nil); len(waiting) > 0; {
			last := 0
			for last+1 < len(waiting) && waiting[last+1].due.Sub(waiting[0].due) < releaseStep {
				last++
			}
			sleeper.Sleep(time.Until(waiting[last].due))
			_ = queue.SetVerdictBatch(waiting[last].id, nfqueue.NfAccept) // It covers all earlier packets, and so will the next.
			waiting = waiting[last+1:]
		}
	}
}
