package mysql

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"strconv"
	"time"

	"tenure/internal/database/local"
)

// A primary is the holder's database, as a standby's driver reaches it.
type primary struct {
	server
	// wire is the last connection that was made. There is one at a time.
	wire net.Conn
}

func (d *driver) holderAt(address string) (p *primary, err error) {
	p = &primary{server: server{config: d.config.Clone()}}
	p.config.Net, p.config.Addr = "tcp", address
	p.config.DialFunc = func(ctx context.Context, network, address string) (_ net.Conn, err error) {
		p.wire, err = new(net.Dialer).DialContext(ctx, network, address)
		return p.wire, err
	}
	p.pool, err = connect(p.config)
	return p, err
}

// leadsUnder is false once RESET MASTER has taken the reign's mark away, since the log's GTIDs and places then begin again.
func (h history) leadsUnder(token uint64) bool {
	return h.writable && h.epoch() == token && (h.leads() || h.origin == "")
}

// awaitWelcome returns once the holder has been promoted, and the node may connect. A standby that connected before the promotion would
// never acknowledge the holder's commits.
func (p *primary) awaitWelcome(ctx context.Context, token uint64, node string) error {
	wait := func(v *visit) error {
		for began := time.Now(); !v.history().leadsUnder(token) && v.err == nil; {
			if err := local.Pause(ctx, began); err != nil {
				return err
			}
		}
		return v.enrol(node, p.config.Passwd)
	}
	// The promotion lists the sessions once, and ends those that are still logging in, with an error that depends on how far they
	// have got. A connection that is made after that is not on its list.
	err := p.visit(ctx, wait)
	if err != nil && ctx.Err() == nil {
		err = p.visit(ctx, wait)
	}
	if err != nil { // It is not wrapped, since it says nothing of our own server's settings.
		return fmt.Errorf("ask the holder, which must have the same user and password: %v", err)
	}
	return nil
}

// releaseCommits acknowledges, on a standby's behalf, what it had received before it connected. MariaDB acknowledges only what it is sent
// afterwards, and a primary with two commits waiting sends nothing more. So both would wait for good, as after a crash between the
// standby's write and its acknowledgement.
func (p *primary) releaseCommits(standby *visit, ours history, token uint64) error {
	had := ours.held().with(ours.received.list()...)
	for began, stuck := time.Now(), true; ; {
		err := p.visit(standby.ctx, func(v *visit) error {
			waits := v.status("Rpl_semi_sync_master_wait_sessions") != "0"
			theirs := v.history()
			if stuck = waits && theirs.leadsUnder(token) && had.covers(theirs.held()); !stuck {
				return nil
			}
			status := standby.row("SHOW SLAVE STATUS")
			if status["Master_Server_Id"] != theirs.id {
				return cmp.Or(standby.err, v.err, errors.New("the standby receives from another server"))
			}
			return p.answer(v, status["Master_Log_File"], status["Read_Master_Log_Pos"])
		})
		if err != nil || !stuck {
			return err
		}
		if err := local.Pause(standby.ctx, began); err != nil {
			return err
		}
	}
}

// answer asks for the binary log from a place in a file, which a primary takes to mean that a standby has all before that. No statement
// does so, and so the packet is written by hand. It is COM_BINLOG_DUMP, with the flag that ends it at the end of the log.
func (p *primary) answer(v *visit, file, place string) error {
	offset, err := strconv.ParseUint(place, 10, 32)
	if v.do("SET @rpl_semi_sync_slave = 1"); err != nil || v.err != nil {
		return cmp.Or(v.err, err)
	}
	body := append(binary.LittleEndian.AppendUint32([]byte{0x12}, uint32(offset)), "\x01\x00\x00\x00\x00\x00"+file...)
	_, err = p.wire.Write(append(binary.LittleEndian.AppendUint32(nil, uint32(len(body))), body...))
	v.spoilt = true
	return err
}
