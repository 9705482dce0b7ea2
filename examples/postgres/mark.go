//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	pb "tenure/api/tenure/v1"
)

// No witness can tell that its machine has been resumed from an old image of its memory, since it is in the image. So the primary
// keeps a mark in Tenure, of WAL that is on two nodes. Two nodes that both fall short of it have lost some, whatever they say:
// see promise.suffices. The mark comes after the commit, so it tells only of an image that is older than the last mark.

const markKey = "committed" // Among the shard's metadata.

// mark is given the end of a record that has been committed. It does nothing unless this node leads. If its reign ends meanwhile,
// Tenure refuses the token.
func (n *node) mark(ctx context.Context, end lsn) error {
	h, err := loadHistory()
	if err != nil || !mayLead() || !leading(h.last().Token).isSaved() {
		return nil
	}
	text, err := json.Marshal(position{Reign: h.last().Token, End: end})
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	list, err := n.nodes.List(ctx, &pb.ListNodesRequest{Prefix: n.Name, Limit: 1}) // The incarnation is hold's.
	for _, self := range list.GetNodes() {
		_, err = n.meta.Put(ctx, &pb.PutRequest{Shard: n.shard, Token: h.last().Token, Node: n.Name, Incarnation: self.Incarnation, Key: markKey, Value: text})
	}
	if err != nil {
		return fmt.Errorf("mark what has been committed: %w", err)
	}
	return nil
}

// lastMark is zero if there is none. A hook cannot ask, and need not: each promotion has the promise of a peer.
func (n *node) lastMark(ctx context.Context) (mark position, err error) {
	if n.meta == nil {
		return mark, nil
	}
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	item, err := n.meta.Get(ctx, &pb.GetMetaRequest{Shard: n.shard, Key: markKey})
	switch {
	case pb.RefusalOf(err).GetReason() == pb.Reason_NOT_FOUND:
		return mark, nil
	case err != nil:
		return mark, fmt.Errorf("read the mark of what has been committed: %w", err)
	case json.Unmarshal(item.Value, &mark) != nil:
		return position{}, nil // An outsider has written it. The next primary writes over that.
	}
	return mark, nil
}

var errShortOfMark = errors.New("the third node has not promised, and these two lack rows that were committed. Start it. " +
	"If it is gone for good, those rows are lost: to go on without them, do as README.md says for a change of address")
