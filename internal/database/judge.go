package database

import (
	"cmp"
	"context"
	"fmt"
	"net/url"
	"slices"

	"tenure/client"
)

// An Observation is what a driver sees of its replica at one moment. The zero one knows nothing, and is admitted for nothing.
type Observation struct {
	Data Data
	// Shard is the name that the last promotion stored in the data.
	Shard string
	// Reach has the token that the last promotion stored, and an offset that the replica is sure of without waiting for anything. Within one
	// run of the server it falls only if data has been discarded.
	Reach client.Position
	// Primary says that the server takes writes.
	Primary bool
	// Fork is nil only if the data shows that holders wrote all of it since Tenure first led it. Otherwise it says what is in doubt. The
	// writes of a former holder that its successor never got are no fork in this sense: their epoch tells them apart.
	Fork error
	// Flaw names a setting that could lose writes, make two primaries or stop a failover, and says what to change.
	Flaw error
}

// Data says whose a replica's data is.
type Data uint8

const (
	Unknown Data = iota // The driver cannot tell, as while the server loads its data.
	Empty               // It has been shown to have nothing of an application's, and no token.
	Unled               // It has data and no token: it is from before Tenure, or a copy that is not yet whole.
	Led                 // It has a token, and a shard's name.
)

// A Purpose is what a driver is about to do.
type Purpose uint8

const (
	ToDemote  Purpose = iota + 1
	ToRead            // Its position.
	ToStand           // Nothing is done, but the replica is to count as one that could lead and vote.
	ToLead            // A promotion, or a change of the quorum.
	ToFollow          // The replica keeps what it has, and the driver has shown or will show that the holder's history continues that.
	ToCopy            // The replica follows, and may replace its data with the holder's to do so.
	ToRebuild         // The rebuild hook will replace its data.
)

// An Act is what a guard is asked to admit.
type Act struct {
	Purpose Purpose
	// Token is that of the promotion, or of the holder that is to be followed or copied.
	Token uint64
	// Quorum is the one that the observation was made for.
	Quorum client.Quorum
}

// A Guard stands between a driver's observation and its act. Its methods may be called at any time, and never call the driver.
type Guard interface {
	// Admit returns nil if the act is safe. It does not block.
	Admit(Act, Observation) error
	// Discarding comes before anything that may drop writes which the replica has acknowledged, such as deleting a log or taking a full
	// copy. It returns nil once the cluster has heard of that, and no quorum counts on those writes being there.
	Discarding(context.Context) error
}

// Terms are what a replica is held to. As a Guard they remember nothing, and have no cluster to tell.
type Terms struct{ Node, Shard, RenamedFrom string }

// maxCopies is the most that any of the databases can keep. MariaDB waits for one standby. PostgreSQL and Redis count connections, so one
// standby that has reconnected could pass for two.
const maxCopies = 2

// Admit is the one rule by which every driver's replica is judged.
func (t Terms) Admit(act Act, seen Observation) error {
	if err := t.checkOwner(seen); err != nil {
		return err
	}
	switch act.Purpose {
	case ToDemote:
		return nil
	case ToRead:
		return checkDescent(seen)
	case ToStand:
		return cmp.Or(checkDescent(seen), checkFlaw(seen), t.CheckQuorum(act.Quorum))
	case ToLead:
		return cmp.Or(checkDescent(seen), checkFlaw(seen), t.CheckQuorum(act.Quorum), checkOrder(act.Token, seen))
	case ToFollow:
		return cmp.Or(checkOrder(act.Token, seen), checkDescent(seen))
	case ToCopy:
		if seen.Data == Unled {
			return fmt.Errorf("%w: following would replace it with the holder's; stop it and delete its files if they are not needed", ErrForeign)
		}
		return checkOrder(act.Token, seen)
	case ToRebuild:
		return checkOrder(act.Token, seen)
	}
	panic(fmt.Sprintf("purpose %d", act.Purpose))
}

// Discarding has nobody to tell.
func (Terms) Discarding(context.Context) error { return nil }

// checkOwner fails unless the data is this shard's or nobody's. Under a second name the database would be promoted beside its own primary.
func (t Terms) checkOwner(seen Observation) error {
	switch {
	case seen.Data == Unknown:
		return ErrUnknown
	case seen.Shard == "" || seen.Shard == t.Shard || seen.Shard == t.RenamedFrom:
		return nil
	}
	return fmt.Errorf("%w: %w, %s; to rename that, stop tenure hold beside all of its replicas, add %s=%s to each URL's query, "+
		"and start the last holder first", ErrUnsuitable, ErrOtherShard, seen.Shard, RenamedFrom, url.QueryEscape(seen.Shard))
}

func checkDescent(seen Observation) error {
	if seen.Fork != nil {
		return fmt.Errorf("%w: %w", ErrForked, seen.Fork)
	}
	return nil
}

// checkOrder keeps an earlier reign from erasing or relabelling a later one.
func checkOrder(token uint64, seen Observation) error {
	if seen.Reach.Epoch > token {
		return fmt.Errorf("its epoch is %d, which is above the token %d", seen.Reach.Epoch, token)
	}
	return nil
}

func checkFlaw(seen Observation) error {
	if seen.Flaw != nil {
		return fmt.Errorf("%w: %w", ErrUnsuitable, seen.Flaw)
	}
	return nil
}

// CheckQuorum fails if this node's database could not keep the quorum while it led.
func (t Terms) CheckQuorum(quorum client.Quorum) error {
	switch {
	case quorum.Copies > 0 && !slices.Contains(quorum.Members, t.Node):
		return fmt.Errorf("%w: %s must be among the quorum's members, since its own copy of a write is one of those that count", ErrUnsuitable, t.Node)
	case quorum.Copies > maxCopies:
		return fmt.Errorf("%w: give the shard copies=%d, since the database cannot make sure of more than one standby", ErrUnsuitable, maxCopies)
	}
	return nil
}

// Examine returns nil if the replica could lead and vote under the quorum, as it is now. If the look fails, whatever it has shown to be
// wrong comes before that failure, which it may explain.
func Examine(ctx context.Context, db Database, guard Guard, quorum client.Quorum) error {
	seen, err := db.Observe(ctx, quorum)
	if err != nil && seen.Data == Unknown {
		return cmp.Or(checkFlaw(seen), err)
	}
	return cmp.Or(guard.Admit(Act{Purpose: ToStand, Quorum: quorum}, seen), err)
}
