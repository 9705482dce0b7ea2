package sidecar

import "errors"

// isPrimary reads the lease's clock, and so is right even just after the process was frozen.
func (k *keeper) isPrimary() error {
	if r := k.serving.Load(); r == nil || !r.lease.Held() {
		return errors.New("the database does not lead")
	}
	return nil
}

// keepLooking notices a driver's standby that hangs or has lost its primary, on which an operator would otherwise count. It asks only
// the database, and takes its turn among the machine's rounds.
func (k *keeper) keepLooking() {
	for k.db.Driven && pause(k.life, settleTime) == nil && k.awaitRound(nil) {
		_ = k.isReplica() // isReplica records what it finds in the standby.
	}
}

// isReplica fails unless the database is a sound standby. It asks a driver afresh each time. Anybody may reach the health port, so it runs
// no hook, and gives the reasons only to the log.
func (k *keeper) isReplica() error {
	s, era := k.note(func(*standby) {})
	sound := s.isReplica() && k.life.Err() == nil && k.obstacle() == nil
	if sound && k.db.Driven {
		if err := k.follow(era, s.holder, k.db.CheckTime); err != nil {
			sound = false
			k.note((*standby).forgetHolder)
		}
	}
	if !sound {
		return errors.New("the database is not a sound standby")
	}
	return nil
}
