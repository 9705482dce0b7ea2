//go:build linux

package main

import (
	"context"
	"errors"
	"os"
	"time"
)

// Tenure tries the furthest replica several times, since any other might lose writes. Here none can, because a promotion compares
// the WAL itself. So a node whose promotion was slow to fail declines for a moment, and the others are tried first.

// giveWayTime outlasts the 2 s for which Tenure asks again a holder that has just failed.
const giveWayTime = 4 * time.Second

var errGivingWay = errors.New("its promotion has just failed, so the other nodes are to be tried first")

func (n *node) promoteOrGiveWay(ctx context.Context, token uint64) error {
	began := time.Now()
	err := n.promote(ctx, token)
	if err != nil && time.Since(began) >= answerTime {
		return errors.Join(err, os.WriteFile(gaveWayFile, nil, 0o600))
	}
	return err
}

func givingWay() bool {
	info, err := os.Stat(gaveWayFile)
	return err == nil && time.Since(info.ModTime()).Abs() < giveWayTime
}
