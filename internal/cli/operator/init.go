package operator

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"net"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	pb "tenure/api/tenure/v1"
	"tenure/internal/core/membership"
	"tenure/internal/network/lookup"
)

// Init founds a cluster on the spares at the operator's addresses, and returns once it has a leader.
//
// It may be interrupted anywhere and run again. Every founder is reserved for one list of ids before
// any is started, and a later run that finds such a list only completes it. So one set of servers is
// never founded twice, and a server that was wiped in between is never given the id that it had.
func (o *Operator) Init(ctx context.Context) (*pb.StatusResponse, error) {
	if n := len(o.addresses); n < pb.MinVoters || n > pb.MaxVoters {
		return nil, fmt.Errorf("a cluster has %d to %d servers, and %d were named", pb.MinVoters, pb.MaxVoters, n)
	}
	config, founders, err := planFounding(o.describe(ctx, o.addresses, o.patience))
	if err != nil {
		return nil, err
	}
	if err := o.checkAdvertised(ctx, founders); err != nil {
		return nil, err
	}
	for _, f := range founders { // All are asked before any is reserved, since a reservation makes the addresses final.
		if _, err := callAt(ctx, o, f.Address, pb.ClusterServiceClient.Reserve, &pb.ReserveRequest{Configuration: config, DryRun: true}); err != nil {
			return nil, fmt.Errorf("check the founders from %s (init is safe to run again): %w", f.Address, err)
		}
	}
	for _, f := range founders {
		if _, err := callAt(ctx, o, f.Address, pb.ClusterServiceClient.Reserve, &pb.ReserveRequest{Configuration: config}); err != nil {
			return nil, fmt.Errorf("reserve %s (init is safe to run again): %w", f.Address, err)
		}
	}
	// Together, since one whose backup has been damaged can start only from the state of the others.
	failures := make([]error, len(founders))
	var founding sync.WaitGroup
	for i, f := range founders {
		founding.Go(func() {
			if _, err := callAt(ctx, o, f.Address, pb.ClusterServiceClient.Found, &pb.FoundRequest{ClusterId: config.ClusterId}); err != nil {
				failures[i] = fmt.Errorf("start %s (init is safe to run again): %w", f.Address, err)
			}
		})
	}
	founding.Wait()
	if err := cmp.Or(failures...); err != nil {
		return nil, err
	}
	status, err := o.Cluster.Status(ctx, &pb.StatusRequest{})
	if err != nil {
		return nil, fmt.Errorf("cluster %s is founded, but has no leader yet; can its servers reach each other's Raft ports? %w", config.ClusterId, err)
	}
	return status, nil
}

// checkAdvertised refuses a founder that does not answer at the address which nodes would be told.
func (o *Operator) checkAdvertised(ctx context.Context, founders []Finding) error {
	var advertised []string
	for _, f := range founders {
		advertised = append(advertised, f.Server.ReachedAt(f.Address).Address)
	}
	for i, there := range o.describe(ctx, advertised, o.patience) {
		if f := founders[i]; there.GetServer().GetId() != f.Server.Id {
			return fmt.Errorf("%s answers at %s, but not at %s, where it would send nodes; correct its --advertise", f.Server.Name, f.Address, there.Address)
		}
		if err := checkHTTP(ctx, there.Server.ReachedAt(founders[i].Address)); err != nil {
			return err
		}
	}
	return nil
}

// checkHTTP goes only by a refused connection, since the operator's machine need not be allowed to reach that port.
func checkHTTP(ctx context.Context, founder *pb.Server) error {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	conn, err := lookup.System.Dial(ctx, founder.HttpAddress)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return membership.RefuseHTTPAddress(founder, err)
	} else if err == nil {
		_ = conn.Close()
	}
	return nil
}

// planFounding returns the cluster's configuration, and the servers that have yet to start on it.
func planFounding(found []Finding) (config *pb.Configuration, founders []Finding, err error) {
	if err := distinct(found); err != nil {
		return nil, nil, err
	}
	// Each would refuse for itself, but by then others might have been reserved.
	for _, f := range found {
		if refusal := membership.RefuseFounder(f.Description); refusal != nil {
			return nil, nil, refusal
		}
	}
	if config, err = earlierConfiguration(found); err != nil {
		return nil, nil, err
	}
	if config == nil {
		config, err = firstConfiguration(found)
		return config, found, err
	}
	for _, f := range found {
		if f.Backup != "" && config.Server(f.Server.Id) == nil {
			return nil, nil, fmt.Errorf("nothing is restored: %s has a backup, but others already belong to cluster %s. Start every founder on a "+
				"restored directory; or to keep that cluster, empty this server's", f.Address, config.ClusterId)
		}
	}
	if !config.First() {
		return config, nil, nil
	}
	listed := slices.DeleteFunc(slices.Clone(found), func(f Finding) bool { return config.Server(f.Server.Id) == nil })
	if len(listed) <= len(config.Servers)/2 {
		return nil, nil, fmt.Errorf("only %d of the %d founders of cluster %s still have their data. If it never served, "+
			"empty every data directory and run init again; if it did, see `tenure recover`", len(listed), len(config.Servers), config.ClusterId)
	}
	// The leader will bring in the wiped ones under their new ids.
	return config, slices.DeleteFunc(listed, func(f Finding) bool {
		return f.Stage == pb.Description_MEMBER || f.Stage == pb.Description_VERIFYING
	}), nil
}

// distinct refuses findings that are not each of a different server, or that have no version in common.
func distinct(found []Finding) error {
	var silent []error
	for _, f := range found {
		if f.Err != nil {
			silent = append(silent, fmt.Errorf("%s does not answer; is `tenure serve` running there? %w", f.Address, f.Err))
		}
	}
	if silent != nil {
		return errors.Join(silent...)
	}
	for i, a := range found {
		for _, b := range found[:i] {
			switch {
			case a.Server.Id == b.Server.Id:
				return fmt.Errorf("%s and %s are the same server; name each once", b.Address, a.Address)
			case a.Server.Name == b.Server.Name:
				return fmt.Errorf("%s and %s are both named %s; restart one with another --name", b.Address, a.Address, a.Server.Name)
			case strings.EqualFold(a.Server.Name, b.Server.Name):
				return fmt.Errorf("%s is named %s and %s is named %s, which differ only in case; restart one with another --name", b.Address, b.Server.Name, a.Address, a.Server.Name)
			case !a.Build.Meets(b.Build):
				return fmt.Errorf("%s knows %s and %s %s, which cannot be mixed", b.Address, b.Build.Versions(), a.Address, a.Build.Versions())
			}
		}
	}
	return nil
}

// earlierConfiguration returns the newest that any of the servers has, provided that it is of these
// servers and no others. It is nil if they are all untouched spares.
func earlierConfiguration(found []Finding) (*pb.Configuration, error) {
	newest := slices.MaxFunc(found, func(a, b Finding) int {
		return cmp.Compare(a.Configuration.GetNumber(), b.Configuration.GetNumber())
	})
	config := newest.Configuration
	if config == nil {
		return nil, nil
	}
	for _, f := range found {
		if other := f.Configuration; other != nil && other.ClusterId != config.ClusterId {
			return nil, fmt.Errorf("%s belongs to cluster %s and %s to cluster %s; name servers with empty data directories",
				newest.Address, config.ClusterId, f.Address, other.ClusterId)
		}
	}
	same := func(s *pb.Server, f Finding) bool { return s.Id == f.Server.Id || s.Address == f.Server.Address }
	unnamed := func(s *pb.Server) bool {
		return !slices.ContainsFunc(found, func(f Finding) bool { return same(s, f) })
	}
	unlisted := func(f Finding) bool {
		return !slices.ContainsFunc(config.Servers, func(s *pb.Server) bool { return same(s, f) })
	}
	if slices.ContainsFunc(config.Servers, unnamed) || slices.ContainsFunc(found, unlisted) {
		return nil, fmt.Errorf("%s already belongs to cluster %s, of %v. Name those to finish its init, use `tenure cluster reshape` "+
			"to change it, or name servers with empty data directories", newest.Address, config.ClusterId, Addresses(config.Servers))
	}
	return config, nil
}

// firstConfiguration depends only on the servers, so two operators who race agree on it.
func firstConfiguration(found []Finding) (*pb.Configuration, error) {
	config := &pb.Configuration{Number: 1, Version: found[0].Build.GetNewest()}
	for _, f := range found {
		config.Version = min(config.Version, f.Build.GetNewest())
		if f.Backup != found[0].Backup {
			return nil, fmt.Errorf("%s and %s would start from different states; restore the same backup on every founder, or on none",
				found[0].Address, f.Address)
		}
		voter := f.Server.ReachedAt(f.Address)
		voter.Role = pb.Voter
		config.Servers = append(config.Servers, voter)
	}
	if local := slices.IndexFunc(config.Servers, onLoopback); local >= 0 && slices.ContainsFunc(config.Servers, beyondLoopback) {
		return nil, fmt.Errorf("the other servers would look for %s at %s, on their own machines; give it an address that they can reach",
			config.Servers[local].Name, config.Servers[local].Address)
	}
	slices.SortFunc(config.Servers, func(a, b *pb.Server) int { return cmp.Compare(a.Id, b.Id) })
	var ids []byte
	for _, s := range config.Servers {
		ids = binary.BigEndian.AppendUint64(ids, s.Id)
	}
	digest := sha256.Sum256(ids)
	config.ClusterId = hex.EncodeToString(digest[:8])
	if found[0].Backup != "" {
		config.Restored = true
		config.Number = restoredNumbers + binary.BigEndian.Uint64(digest[8:])%(9*restoredNumbers)
	}
	return config, nil
}

// An if_config names no cluster, so a restored one must not use its predecessor's numbers. The backup cannot say how far those
// went, nor whether it has been restored before. So the first number is any of thirteen digits, which a float still holds
// exactly. Two clusters with a thousand configurations each share a number once in 4.5 billion restores.
const restoredNumbers = 1_000_000_000_000

func onLoopback(s *pb.Server) bool {
	host, _, _ := net.SplitHostPort(s.Address)
	ip := net.ParseIP(host)
	return slices.Contains([]string{"", "localhost"}, host) || ip.IsLoopback() || ip.IsUnspecified()
}

func beyondLoopback(s *pb.Server) bool { return !onLoopback(s) }
