package main

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"
	"time"
)

// upkeep is the script of the second act. Leaders are lost just after holders have fallen silent, while nodes are forgotten,
// shards are retired and rebalanced, the quota is reached, a caller floods, another is banned and the servers are upgraded.
// Clients of etcd's API are at work throughout.
type upkeep struct {
	*script
	hushed atomic.Int64  // The instant at which every faller was last told to fall silent.
	over   chan struct{} // Closed when the load is.
}

func playUpkeep(dir string) *record {
	c := newCluster(&recorder{}, dir, fmt.Sprintf("--quota=%dMiB", quota>>20), "--forget-after=2s", "--etcd-listen=$IP"+etcdPort)
	defer c.destroy()
	operator := newCaller(c, "operator", "operator", byGRPC)
	stopWatchers, stopEtcdWatchers := startWatchers(c), startEtcdWatchers(c)
	s := &upkeep{script: newScript(operator, newScribe(c)), over: make(chan struct{})}
	for i := range steadyNodes {
		defer holdSteadily(c, i).Drop()
	}
	defer c.holdOwnShard(returner, c.finder(libraryNode{}.ip(), issue(c.authority(), "node", returner))).Drop()
	for _, node := range s.unbalance() {
		defer node.Drop()
	}

	loaded := c.underLoad(s.play, s.workers)
	s.kill(without(s.running(), s.voters...)...)
	s.rebalance()
	s.killAll()
	s.scribe.readBack()
	s.history()
	newEtcdClient(c, "last").readBack()
	time.Sleep(shortTTL) // The watchers hear of the last grant, and the steady nodes resume.
	stopWatchers()
	stopEtcdWatchers()
	seen := c.copy()
	seen.loaded = loaded
	return seen
}

func (s *upkeep) workers(context.Context) []func(context.Context) {
	all := []func(context.Context){s.scribe.pester, s.clearAway, s.drainInTurn, newOutcast(s.cluster).work}
	for i := range 2 * len(openShards) {
		all = append(all, newFaller(s.cluster, i, &s.hushed).work)
	}
	for _, name := range visitorNames {
		all = append(all, newVisitor(s.cluster, name).work)
	}
	for i := range libraryNodes {
		all = append(all, newLibraryNode(s.cluster, i).work)
	}
	for i := range etcdClients {
		all = append(all, newEtcdClient(s.cluster, fmt.Sprint("clerk", i)).scribble, newEtcdClient(s.cluster, fmt.Sprint("tenant", i)).rent)
	}
	return all
}

func (s *upkeep) play() {
	time.Sleep(calmTime)
	s.ban()
	losses := []func(){s.bounceLeader, s.loseTwoLeaders, s.bounceFollowerThenLeader, s.blindFollowerThenKill,
		s.isolateLeader, s.deafenLeader, s.pauseLeader, s.transfer}
	s.some(4, []func(){s.hushThenKill, s.cutOffUntilForgotten, s.fill, s.floodAlone})
	s.some(4, losses)
	for range *harsh {
		s.some(len(losses), losses)
		s.some(2, []func(){s.losePackets, s.throttleLeader, s.throttleAll})
	}
	traps := s.layTraps()
	s.upgrade()
	s.reshape(append(s.spares(2), s.voters...), traps[0])
	s.some(1, losses)
	s.reshape(s.spares(3), traps[1])
	s.unban()
}

var upkeepChecks = append(checksNamed("one-holder", "lease-lasts", "lease-expires", "holders-resume", "tokens-rise", "token-names-one-grant",
	"stale-token-refused", "old-incarnation-refused", "lease-reads-current", "held-is-true", "metadata-linearizable", "writes-fenced",
	"acknowledged-survives", "watch-complete", "one-sequence", "learner-then-joint", "changes-survive", "one-leader-a-term", "status-current",
	"no-majority-no-answer", "relayed-answers-current", "answered-in-2s", "completed-in-2s", "refusals-carry-hints", "carries-on"),
	newCheck("silent-holder-waited-out", silentHolderWaitedOut, forgeShortCount),
	newCheck("count-goes-on", countGoesOn, forgeFreshCount),
	newCheck("erasing-ends-no-lease", erasingEndsNoLease, forgeForgottenHolder, forgeRetiredLease),
	newCheck("forgotten-stays-out", forgottenStaysOut, forgeGhost, forgeReusedIncarnation),
	newCheck("retiring-erases", retiringErases, forgeRetiredValue, forgeErasedUnderLease),
	newCheck("forgotten-node-returns", forgottenNodeReturns, forgeNoReturn),
	newCheck("rebalance-evens", rebalanceEvens, forgeUneven, forgeLostMode),
	newCheck("rebalance-takes-nothing", rebalanceTakesNothing, forgeSeizure, forgeYieldToLaggard),
	newCheck("quota-holds", quotaHolds, forgeOverQuota, forgeNeedlessQuota, forgeRationedRenewal),
	newCheck("quota-refusals-final", quotaRefusalsFinal, forgeLateAdmission, forgeRefusedRepeat),
	newCheck("full-costs-no-lease", costsNoLease(full), forgeLapseIn(full)),
	newCheck("flood-costs-no-lease", costsNoLease(loneFlood), forgeLapseIn(loneFlood)),
	newCheck("upgrade-costs-no-lease", costsNoLease(rolling), forgeLapseIn(rolling)),
	newCheck("upgrade-awaits-all", upgradeAwaitsAll, forgeEarlyUpgrade, forgeDowngrade),
	newCheck("ban-holds", banHolds, forgeBannedAnswer, forgeBannedLease, forgeEndlessBan),
	newCheck("etcd-linearizable", etcdLinearizable, forgeStaleRange, forgeWrongRange, forgeLostPut, forgeBlindTxn),
	newCheck("etcd-acts-once", etcdActsOnce, forgeSecondPut, forgeFailedTxnWrites),
	newCheck("etcd-watch-complete", etcdWatchComplete, forgeEtcdGap, forgeEtcdReordering, forgeShortWatch),
	newCheck("etcd-lease-lasts", etcdLeaseLasts, forgeLateKeepAlive),
	newCheck("etcd-lease-expires", etcdLeaseExpires, forgeUndyingKey),
	newCheck("etcd-refuses", etcdRefuses, forgeCutOffRange, forgeStrayPut),
)

func checksNamed(names ...string) []check {
	return where(checks, func(c check) bool { return slices.Contains(names, c.name) })
}

// costsNoLease: every steady holder leads without a break, from the start of a fault until a ttl after it has ended.
// The audit's own stalls excuse a lapse, as they do in holdersResume.
func costsNoLease(name string) func(*evidence, *tally) {
	return func(e *evidence, t *tally) {
		f, stalls := e.faultNamed(name), where(e.faults, func(f fault) bool { return f.ownTime })
		for number := range steadyNodes {
			led := f.start
			for _, h := range where(e.holds, func(h hold) bool { return h.node == steadyName(number) && h.end > f.start }) {
				if led < f.end+shortTTL {
					t.expect(h.start <= led || uncovered(span{led - shortTTL, led}, stalls) < shortTTL, h.node, "lapsed", span{led, h.start})
					led = max(led, h.end)
				}
			}
			t.expect(led >= f.end+shortTTL, steadyName(number), "stopped at", led)
		}
	}
}

func forgeLapseIn(name string) func(*evidence) {
	return func(e *evidence) {
		f := e.faultNamed(name)
		e.faults = slices.DeleteFunc(e.faults, func(f fault) bool { return f.ownTime })
		e.holds = slices.DeleteFunc(e.holds, func(h hold) bool { return h.node == steadyName(0) && h.overlap(span{f.end, f.end + 1}) > 0 })
	}
}
