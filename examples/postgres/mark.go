//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"google.golang.org/protobuf/proto"

	pb "tenure/api/tenure/v1"
)

// No witness can tell that its machine has been resumed from an old image of its memory, since it is in the image. So the primary
// keeps a mark in Tenure, of WAL that is on two nodes. Two nodes that both fall short of it have lost some, whatever they say:
// see promise.suffices. A commit that is not on all three nodes waits for the mark: see standin.go.

const markKey = "committed" // Among the shard's metadata.

// A marker raises the mark under one token. Once the reign is over Tenure refuses that, so whoever seals for the next reads every
// mark that was made. It is of no use after an error.
type marker struct {
	meta    pb.MetaServiceClient
	history history
	// put has the revision that was last seen. So a write that has timed out cannot land after a later one, and lower the mark.
	put *pb.PutRequest

	end lsn // Of the last record that is marked, or else the reign's start.
}

func (n *node) newMarker(ctx context.Context, token uint64) (*marker, error) {
	h, err := loadHistory()
	if err != nil {
		return nil, err
	}
	if h.last().Token != token {
		return nil, errReignOver
	}
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	incarnation, err := n.incarnation(ctx)
	if err != nil {
		return nil, err
	}
	last, revision, err := n.lastMark(ctx)
	if err != nil {
		return nil, err
	}
	if hasLost(h, last) {
		return nil, errForked
	}
	m := &marker{meta: n.meta, history: h, end: h.last().Start}
	m.put = &pb.PutRequest{Shard: n.shard, Token: token, Node: n.Name, Incarnation: incarnation, Key: markKey, IfRevision: &revision}
	if last.Reign == token {
		m.end = last.End
	}
	return m, nil
}

// incarnation is hold's.
func (n *node) incarnation(ctx context.Context) (uint64, error) {
	list, err := n.nodes.List(ctx, &pb.ListNodesRequest{Prefix: n.Name, Limit: 1})
	if err != nil || len(list.Nodes) == 0 {
		return 0, errors.Join(errors.New("this node's incarnation is not known"), err)
	}
	return list.Nodes[0].Incarnation, nil
}

// raise returns when the mark covers every whole record of the reign that a standby has flushed. It leaves out a part of one,
// since a seal does, and two sound nodes would fall short of that.
func (m *marker) raise(ctx context.Context, flushed lsn) error {
	end, err := lastRecordEnd(m.history, m.end, flushed)
	if err != nil || end == m.end {
		return err
	}
	if m.put.Value, err = json.Marshal(positionAt(m.history, end)); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	written, err := m.meta.Put(ctx, proto.CloneOf(m.put)) // A copy may still be on its way when the next is made.
	if err != nil {
		return fmt.Errorf("mark what has been committed: %w", err)
	}
	m.end, m.put.IfRevision = end, &written.Revision
	return nil
}

// verify fails if there is a mark that this marker has not made, as one that was made after the image from which it has been resumed.
func (m *marker) verify(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, answerTime)
	defer cancel()
	item, err := m.meta.Get(ctx, &pb.GetMetaRequest{Shard: m.put.Shard, Key: markKey})
	if err == nil && item.Revision != m.put.GetIfRevision() { // Without an answer, it is soon asked again.
		return errors.New("the mark is not the one that this primary last made")
	}
	return nil
}

// lastMark is zero if there is none. The promote hook cannot ask, and need not: each promotion has the promise of a peer.
func (n *node) lastMark(ctx context.Context) (mark position, revision uint64, err error) {
	if n.meta == nil {
		return mark, 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	item, err := n.meta.Get(ctx, &pb.GetMetaRequest{Shard: n.shard, Key: markKey})
	switch {
	case pb.RefusalOf(err).GetReason() == pb.Reason_NOT_FOUND:
		return mark, 0, nil
	case err != nil:
		return mark, 0, fmt.Errorf("read the mark of what has been committed: %w", err)
	case json.Unmarshal(item.Value, &mark) != nil:
		return position{}, item.Revision, nil // An outsider has written it. The next primary writes over that.
	}
	return mark, item.Revision, nil
}

var errShortOfMark = errors.New("the third node has not promised, and these two lack rows that were committed. Start it. " +
	"If it is gone for good, those rows are lost: to go on without them, do as README.md says for a change of address")
