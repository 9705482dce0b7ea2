package host

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/process/delay"
	"tenure/internal/server/transport"
	"tenure/internal/storage/snapshot"
)

// This file handles damage to the state that a read or a start finds before the scrub does. No replica can run on such a state, but everything that
// the server has promised is in its log. So the server closes its ports, fetches another server's state, and starts again under the same id. To the
// others it was only down. A new id would need a majority to admit it, and this server may be part of the only majority there is.

const (
	// maxMends is how many times one process opens its directory again because of damage. Damage that is found while the server runs takes two of
	// them. If a disk keeps damaging its state, the server gives up its id.
	maxMends = 6
	// mendPatience is how long a fetch may make no progress before the server gives up its id after all. The other servers may be gone for good.
	mendPatience = 2 * time.Minute
)

// errStateDamaged means that the directory must be opened again.
var errStateDamaged = errors.New("the state is damaged")

// condemn quarantines all the data because of corruption, unless the damage is known to be in the state alone.
func (s *Server) condemn(corruption error) {
	if !s.dir.OnlyStateDamaged() {
		s.dir.Quarantine(corruption.Error())
	}
}

// serveOrMend returns errStateDamaged both when it has found damage and when it has mended it.
func (s *Server) serveOrMend(ctx context.Context, mayMend bool) error {
	defer s.rememberAddresses()()
	if !s.dir.OnlyStateDamaged() && !s.dir.OnlyDoubted() {
		if err := s.serve(ctx); !s.dir.Doubt(err) {
			return err
		}
	}
	s.standIn.start(s)
	damage := s.dir.Quarantined()
	if mayMend && s.dir.OnlyStateDamaged() {
		s.Log.Error("this server's state is damaged; it will be down until it has fetched another, and keep its id. Check its disk", "damage", damage)
		err := s.mend(ctx)
		if err == nil || ctx.Err() != nil {
			return errStateDamaged
		}
		s.Log.Error("the damaged state cannot be replaced", "error", err)
	}
	if s.dir.OnlyDoubted() && !s.dir.HoldsNothing() && !s.dispensable(ctx) {
		return fmt.Errorf("%s; the data is kept, since no majority of the voters is there with its own", damage)
	}
	s.dir.Quarantine(damage)
	return s.serve(ctx)
}

// dispensable reports whether a majority of the voters, not counting this server, is running on its own data. Only then may this server give up its id
// because of a sector that it cannot read. Its own ports are closed while it asks, so if two servers ask at once, at least one does not count the
// other. A volume that fails under every server therefore never costs a majority its data.
func (s *Server) dispensable(ctx context.Context) bool {
	for config := s.dir.LastKnown(); config != nil; {
		found := make([]*pb.Description, len(config.Servers))
		var looking sync.WaitGroup
		for i, other := range config.Servers {
			looking.Go(func() { found[i] = s.front.Sight(ctx, other.Address).Found })
		}
		looking.Wait()
		newest, running := config, map[uint64]bool{}
		for _, d := range found {
			if theirs := d.GetConfiguration(); theirs.GetClusterId() == config.ClusterId {
				running[d.Server.GetId()] = d.Stage == pb.Description_MEMBER || d.Stage == pb.Description_VERIFYING
				if theirs.Number > newest.Number {
					newest = theirs
				}
			}
		}
		if newest == config {
			return membership.IsQuorum(config, func(id uint64) bool { return running[id] })
		}
		config = newest
	}
	return false
}

func (s *Server) mend(ctx context.Context) error {
	identity := s.dir.Identity()
	self := identity.Configuration.Server(identity.Id)
	if self == nil || identity.Retired {
		return errors.New("this server is not a member of a cluster")
	}
	sources := slices.DeleteFunc(slices.Clone(identity.Configuration.Servers), func(other *pb.Server) bool { return other.Id == self.Id })
	options := transport.Options{Certs: s.Certs, Log: s.Log, Describe: func() *pb.Description {
		return &pb.Description{Server: self, Stage: pb.Description_VERIFYING, Configuration: identity.Configuration}
	}}
	if s.Network != nil {
		options.Dial = s.Network.Dial
	}
	dial := dialer(transport.Dialer(options, cmp.Or(s.RaftListen, s.Listen)), sources)
	return s.dir.Mend(func(dir string, minIndex uint64) (string, error) {
		fetcher := snapshot.NewFetcher(s.disk, dir, dial, cmp.Or(s.SnapshotRate, DefaultSnapshotRate))
		ctx, cancel := context.WithCancelCause(ctx)
		defer cancel(nil)
		go func() {
			// Progress means getting further than ever before. Sources that are damaged too would otherwise have the fetch begin again for ever.
			for furthest, since := uint64(0), time.Now(); delay.Sleep(ctx, choreEvery); {
				if progress := fetcher.Progress(); progress.GetBytes() > furthest {
					furthest, since = progress.Bytes, time.Now()
				} else if time.Since(since) > mendPatience {
					cancel(fmt.Errorf("no other server has given one for %v: %s", mendPatience, progress.GetTrouble()))
				}
			}
		}()
		staged, err := fetcher.Fetch(ctx, raftAddresses(sources), minIndex)
		if err != nil {
			return "", errors.Join(err, context.Cause(ctx))
		}
		return staged, nil
	})
}
