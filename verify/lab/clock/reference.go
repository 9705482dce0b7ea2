package clock

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"net/netip"
	"time"

	"tenure/verify/history"
)

// In a run over many machines, one machine's clock is the run's. It tells the time over UDP, and does
// nothing else for anybody. A question and its answer are both a packet of this form:
//
//	| the asker's clock when it asked, 8 bytes | the reference's when it answered, 8 bytes |
type packet [16]byte

const (
	answerPatience = time.Second
	// A clock is set by the quickest of this many exchanges.
	settingExchanges = 10
)

// Tell answers whoever asks the time at address, until ctx ends.
func (c Clock) Tell(ctx context.Context, address netip.AddrPort) error {
	conn, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return fmt.Errorf("tell the time: %w", err)
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	go func() {
		for ctx.Err() == nil {
			var p packet
			n, asker, err := conn.ReadFromUDPAddrPort(p[:])
			if err != nil || n < len(p) {
				continue
			}
			binary.BigEndian.PutUint64(p[8:], uint64(c.Now()))
			_, _ = conn.WriteToUDPAddrPort(p[:], asker) // If it is lost, the asker does without.
		}
	}()
	return nil
}

// A Reference is a clock on another machine.
type Reference struct{ *net.UDPConn }

// Dial returns the clock that tells the time at address, or will.
func Dial(address netip.AddrPort) (Reference, error) {
	conn, err := net.DialUDP("udp", nil, net.UDPAddrFromAddrPort(address))
	return Reference{conn}, err
}

// Compare measures c against the reference, as Cristian did: the reference was read at some moment
// between the question and the answer, however unequal the two ways were.
func (r Reference) Compare(c Clock) (history.ClockReading, error) {
	if err := r.SetDeadline(time.Now().Add(answerPatience)); err != nil {
		return history.ClockReading{}, err
	}
	var question, answer packet
	asked := c.Now()
	binary.BigEndian.PutUint64(question[:8], uint64(asked))
	if _, err := r.Write(question[:]); err != nil {
		return history.ClockReading{}, err
	}
	for {
		n, err := r.Read(answer[:])
		if err != nil {
			return history.ClockReading{}, err
		}
		if n < len(answer) || [8]byte(answer[:8]) != [8]byte(question[:8]) {
			continue // It answers an earlier question.
		}
		halfTrip := (c.Now() - asked) / 2
		theirs := history.Time(binary.BigEndian.Uint64(answer[8:]))
		return history.ClockReading{At: asked + halfTrip, Ahead: asked + halfTrip - theirs, Error: halfTrip}, nil
	}
}

// Follow waits for the reference to answer, and returns a clock that is set by it.
func (r Reference) Follow(ctx context.Context) (Clock, error) {
	own := New(0)
	best := history.ClockReading{Error: history.Never}
	answers := 0
	Every(ctx, 50*time.Millisecond, func() bool {
		reading, err := r.Compare(own)
		if err != nil {
			return true
		}
		if reading.Error < best.Error {
			best = reading
		}
		answers++
		return answers < settingExchanges
	})
	return own + Clock(best.Ahead), context.Cause(ctx)
}
