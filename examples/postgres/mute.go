//go:build linux

package main

import (
	"bytes"
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"regexp"
	"strings"
	"sync"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
)

// A standby can be *mute* for as long as it gets no more WAL: it may hold a dead primary's lock on a catalog, or be waiting
// for a transaction with many savepoints to end, or not have heard of a new password. It gets no more WAL until it has
// sealed, so nothing in a seal or a promotion may need SQL. A mute server is stopped, and its WAL is read from the disk.
// Then the node itself answers at the server's address, with its promise.

// replayed is the end of a running standby's WAL, if recovery has got to the last segment or two. A server that is mute
// before that is only busy, and to stop it would waste its work.
func (n *node) replayed() (lsn, error) {
	h, err := loadHistory()
	if err != nil {
		return 0, err
	}
	end, size, err := readEnd(h)
	if err != nil {
		return 0, err
	}
	pids, err := n.processes()
	for _, pid := range pids {
		title, _ := os.ReadFile(fmt.Sprintf("/proc/%d/cmdline", pid)) // It may have ended.
		if m := recoveryTitle.FindSubmatch(title); m != nil && string(m[1]) >= segmentNumber(end-size, size) {
			return end, nil
		}
	}
	return 0, errors.Join(errors.New("it is still replaying"), err)
}

var recoveryTitle = regexp.MustCompile(`startup .*[0-9A-F]{8}([0-9A-F]{16})`)

// haltAndRead ends a server's acknowledgements, and returns the end of its WAL.
func (n *node) haltAndRead(ctx context.Context) (lsn, error) {
	if err := n.halt(ctx, killed); err != nil {
		return 0, err
	}
	h, err := loadHistory()
	if err != nil {
		return 0, err
	}
	if err := removeShadows(h); err != nil {
		return 0, err
	}
	end, _, err := readEnd(h)
	return end, err
}

// greets reports whether a postmaster takes connections, whatever then becomes of them. One that is frozen does not.
func greets(ctx context.Context, address string) bool {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	conn, err := dial(ctx, address)
	if err != nil {
		return false
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	request, _ := new(pgproto3.GSSEncRequest).Encode(nil) // It has no fields.
	if _, err := conn.Write(request); err != nil {
		return false
	}
	_, err = conn.Read(make([]byte, 1))
	return err == nil
}

// setting is what a server that was started now would have.
func (n *node) setting(ctx context.Context, name string) (string, error) {
	value, err := n.output(ctx, "postgres", "-C", name, "-D", dataDir)
	return string(value), err
}

const sealedMessage = "this node has sealed, and is waiting for a primary"

// announce refuses each connection to the stopped server's address as a server that is starting would, so that
// applications try the next. The refusal's detail is the node's promise, and its hint the signature.
func (n *node) announce(ctx context.Context, p promise) (stop func(), err error) {
	text, err := json.Marshal(p)
	if err != nil {
		return nil, err
	}
	signature, err := n.signature(ctx, n.Address, string(text))
	if err != nil {
		return nil, err
	}
	listener, err := listen(n.Address)
	if err != nil {
		return nil, err
	}
	var accepting sync.WaitGroup
	accepting.Go(func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go refuse(conn, &pgproto3.ErrorResponse{Severity: "FATAL", Code: cannotConnectNow, Message: sealedMessage, Detail: string(text), Hint: signature})
		}
	})
	return func() { listener.Close(); accepting.Wait() }, nil
}

func refuse(conn net.Conn, refusal *pgproto3.ErrorResponse) {
	defer conn.Close()
	_ = conn.SetDeadline(time.Now().Add(answerTime)) // A socket can always have one.
	backend := pgproto3.NewBackend(conn, conn)
	for {
		message, err := backend.ReceiveStartupMessage()
		if err != nil {
			return
		}
		if _, isLogin := message.(*pgproto3.StartupMessage); isLogin {
			backend.Send(refusal)
			_ = backend.Flush() // If it has gone, it will ask again.
			return
		}
		_, _ = conn.Write([]byte("N")) // There is no encryption. If this fails, so does the next read.
	}
}

// announced is the promise that a peer has in place of its server.
func (n *node) announced(ctx context.Context, address string) (text string, err error) {
	config, err := pgconn.ParseConfig(plainConninfo(address) + "&sslmode=disable")
	if err != nil {
		return "", err
	}
	config.Password = "" // It may be a server after all, and this is plain text.
	conn, err := connectWith(ctx, config)
	if err == nil {
		return "", errors.Join(errors.New("it has a server"), conn.Close(ctx))
	}
	var refusal *pgconn.PgError
	if !errors.As(err, &refusal) || refusal.Message != sealedMessage {
		return "", err
	}
	signature, err := n.signature(ctx, address, refusal.Detail)
	if err != nil || !hmac.Equal([]byte(signature), []byte(refusal.Hint)) {
		return "", errors.Join(fmt.Errorf("%s is a stranger", address), err)
	}
	return refusal.Detail, nil
}

// signature stands in for a login and the comparison of charters. Its key is a secret that initdb leaves in pg_control,
// which every member has and no query shows.
func (n *node) signature(ctx context.Context, address, text string) (string, error) {
	control, err := n.output(ctx, "pg_controldata", dataDir)
	if err != nil {
		return "", err
	}
	_, rest, found := bytes.Cut(control, []byte("Mock authentication nonce:"))
	if !found {
		return "", errors.New("pg_controldata shows no nonce")
	}
	key, _, _ := bytes.Cut(rest, []byte("\n"))
	charter, err := os.ReadFile(charterFile)
	mac := hmac.New(sha256.New, bytes.TrimSpace(key))
	mac.Write([]byte(strings.Join([]string{string(charter), address, text}, "\x00")))
	return fmt.Sprintf("%x", mac.Sum(nil)), err
}
