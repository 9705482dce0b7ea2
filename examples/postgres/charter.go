//go:build linux

package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/durationpb"

	pb "tenure/api/tenure/v1"
	"tenure/client"
)

// A charter says which database a shard belongs to, and which three nodes keep it. Any two of three overlap only
// if they are always the same three, and a position means something only within one database.
//
// Tenure has it, so that a stranger neither stands nor follows. Each node has it, so that the others can tell it
// from a stranger, and so that it cannot be taken into another three by a change of flags.
type charter struct {
	Shard    string   `json:"shard"`
	Database uint64   `json:"database,string"` // PostgreSQL's system identifier. Zero on a node that has no data.
	Members  []string `json:"members"`         // Their addresses, in order.
}

// charterKey is among the shard's metadata.
const charterKey = "charter"

var errStranger = errors.New("this node is a stranger")

// admit is the rule of membership.
func (c charter) admit(node charter) error {
	switch {
	case node.Shard != c.Shard:
		return fmt.Errorf("%w: it belongs to shard %s, not %s", errStranger, c.Shard, node.Shard)
	case node.Database != 0 && node.Database != c.Database:
		return fmt.Errorf("%w: it has database %d, and shard %s belongs to database %d. Give each database its own --shard",
			errStranger, node.Database, c.Shard, c.Database)
	case !slices.Equal(node.Members, c.Members):
		return fmt.Errorf("%w: --address and --peers are %s, and the members of shard %s are %s",
			errStranger, strings.Join(node.Members, ","), c.Shard, strings.Join(c.Members, ","))
	}
	return nil
}

// ownCharter is what the flags and the data say. They can be corrected until the node has made its first promise.
func (n *node) ownCharter(shard string) (ours charter, err error) {
	ours = charter{Shard: shard, Members: append([]string{n.Address}, n.Peers...)}
	slices.Sort(ours.Members)
	if ours.Members = slices.Compact(ours.Members); len(ours.Members) != 3 || ours.Members[0] == "" || n.Name == "" {
		return ours, errors.New("give --node, --address, and the two other addresses as --peers")
	}
	if ours.Database, err = systemIdentifier(); err != nil {
		return ours, err
	}
	if !exists(promiseFile) || !exists(charterFile) {
		return ours, nil
	}
	var signed charter
	if err := load(charterFile, &signed); err != nil {
		return ours, err
	}
	return signed, signed.admit(ours)
}

func systemIdentifier() (id uint64, err error) {
	if !exists(dataDir) {
		return 0, nil
	}
	c, err := readControl()
	if err != nil {
		return 0, fmt.Errorf("%s is not PostgreSQL's, and must be removed if the node is to be cloned: %w", dataDir, err)
	}
	return c.SystemIdentifier, nil
}

// sign makes the charter this node's. Whom it followed under another, it follows no more.
func (c charter) sign() error {
	var signed charter
	if load(charterFile, &signed) == nil && c.equal(signed) && exists(roleFile) {
		return nil
	}
	if err := sealed.save(); err != nil {
		return err
	}
	return save(charterFile, c)
}

func (c charter) equal(d charter) bool { return c.Database == d.Database && c.admit(d) == nil }

// seekAdmission returns once Tenure has a charter for the shard, and fails if that does not admit the node.
func (n *node) seekAdmission(ctx context.Context, conn *client.Conn, ours charter) error {
	var recorded charter
	var why error
	complained := time.Now()
	if until(ctx, func() (bool, error) {
		recorded, why = n.recordedCharter(ctx, conn, ours)
		if why != nil && time.Since(complained) > answerTime {
			slog.Warn("waiting to be admitted", "because", why)
			complained = time.Now()
		}
		return why == nil, nil
	}) != nil {
		return ctx.Err()
	}
	if err := recorded.admit(ours); err != nil {
		return err
	}
	return recorded.sign()
}

// recordedCharter is Tenure's. If it has none, ours is put there.
func (n *node) recordedCharter(ctx context.Context, conn *client.Conn, ours charter) (recorded charter, err error) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	item, err := n.meta.Get(ctx, &pb.GetMetaRequest{Shard: ours.Shard, Key: charterKey})
	absent := pb.RefusalOf(err).GetReason() == pb.Reason_NOT_FOUND
	if err == nil {
		err = json.Unmarshal(item.Value, &recorded)
	}
	switch {
	case absent:
		if err := errors.Join(n.checkName(ctx), n.seconded(ctx)); err != nil {
			return ours, fmt.Errorf("shard %s has no charter yet: %w", ours.Shard, err)
		}
		return ours, n.record(ctx, conn, ours)
	case err != nil || recorded.admit(ours) != nil:
		return recorded, err
	}
	return recorded, n.checkName(ctx)
}

// checkName fails while another machine runs under our name, as one of a second database might. To register would end it.
func (n *node) checkName(ctx context.Context) error {
	list, err := n.nodes.List(ctx, &pb.ListNodesRequest{Prefix: n.Name, Limit: 1})
	for _, other := range list.GetNodes() {
		if other.Name == n.Name && other.Live && other.Address != n.Address {
			return fmt.Errorf("the name %s is in use at %s", n.Name, other.Address)
		}
	}
	return err
}

// seconded fails unless a peer has our charter. A charter is for good, so it should not be one node's slip.
func (n *node) seconded(ctx context.Context) (why error) {
	for _, peer := range n.Peers {
		err := ask(ctx, peer, "select")
		if err == nil {
			return nil
		}
		why = errors.Join(why, err)
	}
	return why
}

// record writes the shard's first charter. Only a holder may write, so it takes the lease for a moment.
func (n *node) record(ctx context.Context, conn *client.Conn, c charter) error {
	text, err := json.Marshal(c)
	if err != nil {
		return err
	}
	nodes := pb.NewNodeServiceClient(conn)
	register := func(since uint64) (*pb.RegisterResponse, error) { // Without a date, a copy that came late would supersede hold.
		return nodes.Register(ctx, &pb.RegisterRequest{Node: n.Name, Address: n.Address, RequestId: rand.Uint64(), IfNoneSince: &since})
	}
	self, err := register(0)
	if refusal := pb.RefusalOf(err); refusal.GetReason() == pb.Reason_TOO_OLD { // The name has been used, or some name has been forgotten.
		self, err = register(refusal.Revision)
	}
	if err != nil {
		return err
	}
	// If this fails, the lease runs out.
	defer nodes.Deregister(ctx, &pb.DeregisterRequest{Node: n.Name, Incarnation: self.Incarnation,
		Release: &pb.DeregisterRequest_ReleaseAll{ReleaseAll: true}})
	lease, err := n.leases.Acquire(ctx, &pb.AcquireRequest{Shard: c.Shard, Node: n.Name, Incarnation: self.Incarnation, Ttl: durationpb.New(answerTime)})
	if err != nil {
		return err
	}
	_, err = pb.NewMetaServiceClient(conn).Put(ctx, &pb.PutRequest{Shard: c.Shard, Token: lease.Token, Node: n.Name, Incarnation: self.Incarnation,
		Key: charterKey, Value: text, IfRevision: proto.Uint64(0)})
	return err
}

// restoreCharter is for the holder, and puts the charter back if Tenure has lost it, as by a retirement that was undone. No other node
// can write it meanwhile, and one that starts would never be admitted.
func (n *node) restoreCharter(ctx context.Context, token uint64) error {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if _, err := n.meta.Get(ctx, &pb.GetMetaRequest{Shard: n.shard, Key: charterKey}); pb.RefusalOf(err).GetReason() != pb.Reason_NOT_FOUND {
		return nil // Without an answer, it is soon asked again.
	}
	text, err := os.ReadFile(charterFile)
	if err != nil {
		return err
	}
	incarnation, err := n.incarnation(ctx)
	if err != nil {
		return err
	}
	slog.Warn("putting the charter back, since Tenure has lost it")
	_, err = n.meta.Put(ctx, &pb.PutRequest{Shard: n.shard, Token: token, Node: n.Name, Incarnation: incarnation,
		Key: charterKey, Value: bytes.TrimSpace(text), IfRevision: proto.Uint64(0)})
	return err
}
