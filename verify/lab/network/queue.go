package network

import (
	"encoding/binary"
	"errors"
	"syscall"
	"time"

	"github.com/mdlayher/netlink"
	"golang.org/x/sys/unix"
)

const (
	// packetsInFlight is over a second of what one queue can deliver. The kernel's notice of each takes about 1 KB until it is read.
	packetsInFlight = 1 << 18
	noticeBytes     = 64 << 20
)

// From linux/netfilter/nfnetlink_queue.h.
const (
	msgPacket, msgConfig, msgVerdictBatch                  = 0, 2, 3
	cfgCommand, cfgParams, cfgMaxLength, cfgMask, cfgFlags = 1, 2, 3, 4, 5
	commandBind, copyMeta, flagGSO                         = 1, 1, 4
	verdictHeader, accept                                  = 2, 1

	// A notice has the headers of netlink, of netfilter and of its first attribute, which begins with the packet's id.
	typeOffset, idOffset = 4, 16 + 4 + 4
)

// A queue is one of netfilter's, in which packets wait for a fixed time. It is polled, and only the last id of each poll is
// read: a library that wakes for every notice and parses it cost 45 µs a packet.
type queue struct {
	*netlink.Conn
	raw    syscall.RawConn
	number uint16
	delay  time.Duration
	held   []heldPackets // Oldest first.
}

type heldPackets struct {
	lastID [4]byte
	due    time.Time
}

func openQueue(number uint16, delay time.Duration) (*queue, error) {
	conn, err := netlink.Dial(unix.NETLINK_NETFILTER, nil)
	if err != nil {
		return nil, err
	}
	q := &queue{Conn: conn, number: number, delay: delay}
	whole := binary.BigEndian.AppendUint32(nil, flagGSO) // Or the kernel would cut large packets up.
	_, err = q.Execute(q.message(msgConfig, netlink.Acknowledge,
		netlink.Attribute{Type: cfgCommand, Data: []byte{commandBind, 0, 0, 0}},
		netlink.Attribute{Type: cfgParams, Data: []byte{0, 0, 0, 0, copyMeta}},
		netlink.Attribute{Type: cfgMaxLength, Data: binary.BigEndian.AppendUint32(nil, packetsInFlight)},
		netlink.Attribute{Type: cfgMask, Data: whole}, netlink.Attribute{Type: cfgFlags, Data: whole}))
	if err == nil {
		q.raw, err = q.SyscallConn()
	}
	if err = errors.Join(err, q.SetReadBuffer(noticeBytes)); err != nil {
		return nil, errors.Join(err, q.Close())
	}
	return q, nil
}

func (q *queue) message(kind netlink.HeaderType, flags netlink.HeaderFlags, attributes ...netlink.Attribute) netlink.Message {
	data, _ := netlink.MarshalAttributes(attributes) // It fails only for one of over 64 KB.
	return netlink.Message{
		Header: netlink.Header{Type: unix.NFNL_SUBSYS_QUEUE<<8 | kind, Flags: netlink.Request | flags},
		Data:   append(binary.BigEndian.AppendUint16([]byte{unix.AF_UNSPEC, unix.NFNETLINK_V0}, q.number), data...),
	}
}

// poll notes the packets that have come, and lets those go that are due.
func (q *queue) poll() {
	if id, came := q.newest(); came {
		q.held = append(q.held, heldPackets{id, time.Now().Add(q.delay)})
	}
	for now := time.Now(); len(q.held) > 0 && !q.held[0].due.After(now); q.held = q.held[1:] {
		verdict := append(binary.BigEndian.AppendUint32(nil, accept), q.held[0].lastID[:]...)
		_, _ = q.Send(q.message(msgVerdictBatch, 0, netlink.Attribute{Type: verdictHeader, Data: verdict})) // The next covers these packets too.
	}
}

func (q *queue) newest() (id [4]byte, came bool) {
	_ = q.raw.Control(func(fd uintptr) { // It fails only once the queue is closed.
		var notice [idOffset + len(id)]byte
		for {
			if n, _ := unix.Read(int(fd), notice[:]); n < len(notice) {
				return
			}
			if binary.NativeEndian.Uint16(notice[typeOffset:]) == unix.NFNL_SUBSYS_QUEUE<<8|msgPacket {
				id, came = [4]byte(notice[idOffset:]), true
			}
		}
	})
	return id, came
}
