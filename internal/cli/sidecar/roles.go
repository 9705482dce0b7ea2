package sidecar

import (
	"cmp"
	"errors"
	"time"

	"tenure/client"
)

// isPrimary reads the lease's clock, and so is right even just after the process was frozen.
func (k *keeper) isPrimary() error {
	switch r := k.serving.Load(); {
	case r == nil || !r.lease.Held():
		return errors.New("the database does not lead")
	case r.lacksQuorum.Load():
		return errors.New("the cluster has yet to take the shard's quorum")
	}
	return nil
}

// keepLooking notices a driver's standby that hangs, has lost its primary, or has been tampered with, on which an operator would
// otherwise count. It asks only the database, and takes its turn among the machine's rounds.
func (k *keeper) keepLooking() {
	for k.db.Driven && pause(k.life, checkTries*checkEvery) == nil && k.awaitRound(nil) {
		k.lookAgain(checkEvery)
	}
}

// lookAgain records in the standby whatever has gone wrong with a sound one, unless it has been looked at within that time.
func (k *keeper) lookAgain(within time.Duration) {
	k.looking.Lock()
	defer k.looking.Unlock()
	s, era := k.note(func(*standby) {})
	if s.leased || s.trouble != nil || s.rebuilding || client.Now().Sub(client.Instant(k.looked.Load())) < within {
		return
	}
	trouble := k.verify(era)
	if trouble == nil && s.following && k.follow(era, s.holder, k.db.CheckTime) != nil && era.Err() == nil {
		k.note((*standby).forgetHolder)
	}
	k.reconsider(era, trouble)
	k.looked.Store(int64(client.Now()))
}

// isReplica fails unless the database is a sound standby. Anybody may reach the health port, so it runs no hook, asks a driver only if
// nobody has just done so, and gives the reasons only to the log.
func (k *keeper) isReplica() error {
	if k.db.Driven && k.recall().isReplica() {
		k.lookAgain(roundEvery)
	}
	if !k.recall().isReplica() || cmp.Or(k.life.Err(), k.obstacle()) != nil {
		return errors.New("the database is not a sound standby")
	}
	return nil
}
