//go:build linux

package main

import (
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/jackc/pgx/v5/pgtype"
)

// withSenders is the address of a server whose charter is empty, and whose senders of these names are catching up.
func withSenders(t *testing.T, names string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go tellOfSenders(conn, names)
		}
	}()
	return listener.Addr().String()
}

func tellOfSenders(conn net.Conn, names string) {
	defer conn.Close()
	backend := pgproto3.NewBackend(conn, conn)
	if _, err := backend.ReceiveStartupMessage(); err != nil {
		return
	}
	backend.Send(&pgproto3.AuthenticationOk{})
	backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
	for backend.Flush() == nil {
		message, err := backend.Receive()
		if err != nil {
			return
		}
		if parse, ok := message.(*pgproto3.Parse); ok {
			column, value := pgproto3.FieldDescription{DataTypeOID: pgtype.TextOID}, ""
			if strings.Contains(parse.Query, "pg_stat_replication") {
				column.DataTypeOID, value = pgtype.TextArrayOID, "{"+names+"}"
			}
			backend.Send(&pgproto3.RowDescription{Fields: []pgproto3.FieldDescription{column}})
			backend.Send(&pgproto3.DataRow{Values: [][]byte{[]byte(value)}})
			backend.Send(&pgproto3.CommandComplete{})
		}
		if _, ok := message.(*pgproto3.Sync); ok {
			backend.Send(&pgproto3.ReadyForQuery{TxStatus: 'I'})
		}
	}
}

func TestOnlyAMemberThatIsOnItsWayExcusesAPrimaryThatCannotCommit(t *testing.T) {
	t.Chdir(t.TempDir())
	t.Setenv("PGSSLMODE", "disable")
	if err := os.WriteFile(charterFile, nil, 0o600); err != nil {
		t.Fatal(err)
	}
	peers := []string{refusing(t, cannotConnectNow), refusing(t, cannotConnectNow)}
	for names, excused := range map[string]bool{
		`pg_basebackup`:                 false,
		`pg_receivewal,walreceiver,""`:  false,
		alias("reign_12").standIn():     false,
		`pg_basebackup,tenure-postgres`: true,
		`copying`:                       true,
		`rEign_12`:                      true,
		`reign_12`:                      true, // It has yet to be upgraded.
	} {
		n := &node{Address: withSenders(t, names), Peers: peers, nodes: liveNodes{addresses: peers}}
		// A question that runs out of time, as in a pause of the whole test, excuses nothing. So only a prompt verdict counts.
		for prompt := false; !prompt; {
			began := time.Now()
			got := !n.othersCouldCommit(t.Context())
			if prompt = time.Since(began) < answerTime; prompt && got != excused {
				t.Errorf("with the senders %s, it is excused: %v", names, got)
			}
		}
	}
}
