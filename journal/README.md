# The journal

One entry for each decision: the problem, the options with their numbers, the choice, and the wrong guesses. An entry tells what was known when it was written,
in the words of the time. The last column names a commit that has the losing design, where one was built.

## Consensus and membership

| entry | decision | now | the loser |
|---|---|---|---|
| [raft-library](raft-library.md) | etcd's library, with its timers and storage in our hands | stands |  |
| [joint-consensus](joint-consensus.md) | every reshape goes through joint consensus, with barriers | stands |  |
| [elections](elections.md) | voters take turns, after 100 ms | in part; see slow-servers | fixed timeout, `f5e6baf` |
| [slow-servers](slow-servers.md) | a leader is judged by whether it is there and what it gets done, and the accused goes last in turn | stands; amended by accusations | timed elections, `ad15999`; a list of causes, `254aa6c` |
| [accusations](accusations.md) | the accused sits out a moment, and a limit doubles only beyond what ill servers explain | stands |  |
| [interim](interim.md) | a new leader renews before its first commit, unless its log has a warning | stands | a small window and memtable, `1bc2f20` |
| [restarts](restarts.md) | look for evidence against a disk, and on any give up the id | stands; extended by recovery |  |
| [recovery](recovery.md) | a restarted server votes as if it had acknowledged what the others hold | stands; extended by in-flight | giving up on a stuck server, `cdf1e9e` |
| [in-flight](in-flight.md) | a vote counts only once a majority has stored its term | stands |  |
| [links](links.md) | pulses tell a cut link from a slow one | stands |  |

## Leases

| entry | decision | now | the loser |
|---|---|---|---|
| [leases](leases.md) | ownership is logged, and time is kept by the leader | stands; extended by heartbeats |  |
| [renewals](renewals.md) | renewals stay out of the log | stands | logged renewals, `f7d84e9` |
| [heartbeats](heartbeats.md) | one heartbeat keeps all of a node's leases | stands | tokens in each heartbeat, `ad15999` |
| [revoke](revoke.md) | the leader revokes the leases of a holder that is late or will not yield, and waits them out | stands | one good answer ends lateness, `1f8c28a` |
| [other-languages](other-languages.md) | a simple client releases no orphans, and gets its notices with its heartbeats | stands |  |
| [proof-of-death](proof-of-death.md) | the kernel's proof ends a dead process's leases at once | stands; its default is superseded by safe-defaults |  |
| [failover](failover.md) | the default ttl stays at 10 s, and where a short failover's time goes | stands |  |
| [placement](placement.md) | ask for positions when a shard falls vacant | stands |  |
| [mass-grants](mass-grants.md) | grant many shards in one call | stands; its timeouts are superseded by pacing |  |
| [pacing](pacing.md) | granting is paced by what it finishes | stands | unpaced granting, `ad15999` |
| [quicker-grants](quicker-grants.md) | a storm overlaps its cache misses, and a change of session is not a lost notice | stands |  |
| [client-leases](client-leases.md) | what a node is told about its lease | stands |  |
| [hold](hold.md) | a watchdog beside each database | in part; see two-primaries-under-hold |  |
| [postgres](postgres.md) | the example seals by a reload, rejoins by a history of tokens, and keeps strangers out by a charter | stands | restarts and clones, `ad15999` |
| [two-primaries-under-hold](two-primaries-under-hold.md) | no release while a promotion may take effect | stands |  |
| [strays](strays.md) | a reign ends when an abandoned demotion stirs | stands | waiting for it to end, `285c75f` |
| [safe-defaults](safe-defaults.md) | the margin is required, the coroner is asked for, and a file has one guard | stands |  |

## Reaching the leader

| entry | decision | now | the loser |
|---|---|---|---|
| [sessions](sessions.md) | sessions without gRPC | stands; see poller | gRPC streams, `f5e6baf` |
| [poller](poller.md) | one poller, against goroutines for each connection | stands | goroutines, `783a4ab` |
| [cheaper-server](cheaper-server.md) | timers that keep time through a collection, fewer entries, and a buffer before Pebble | stands |  |
| [relay](relay.md) | nodes gather at the leader | see topology | kept off the leader, `2fbe009` |
| [narrow-links](narrow-links.md) | spread the fleet when the leader's link is full | see topology | spreading by load, `c8e4653` |
| [topology](topology.md) | leases go straight to the leader, reads and writes by a follower | stands, without its overflow; see credit | gathering, alternating and a plain split, `3771ac5` |
| [hedging](hedging.md) | when a node gives up on a server | see topology |  |
| [rediscovery](rediscovery.md) | finding a wholly new cluster | stands |  |
| [handshakes](handshakes.md) | what a handshake costs | stands |  |
| [overload](overload.md) | what is refused, and by one policy | its bounds stand; see credit |  |
| [credit](credit.md) | renewals merge, and sessions have credit that follows delay | stands | refusal by delay, `1b102f3` |
| [callers](callers.md) | each caller has an account, with a pace and a share | stands |  |
| [call-kinds](call-kinds.md) | one table says what kind each call is | stands |  |

## Disks

| entry | decision | now | the loser |
|---|---|---|---|
| [raft-log](raft-log.md) | the log is in Pebble | stands | an append-only library, `5f71c46` |
| [store](store.md) | tuning the store | stands |  |
| [snapshots](snapshots.md) | a newcomer pulls a checkpoint from a follower | stands |  |
| [damaged-disks](damaged-disks.md) | telling a crash from rot or a copy | stands |  |
| [set-aside](set-aside.md) | when data that was set aside may be deleted | stands |  |
| [restores](restores.md) | what a restored cluster may count from | stands |  |

## The house

| entry | decision | now | the loser |
|---|---|---|---|
| [replica-parts](replica-parts.md) | the replica in parts | stands | one type, `cdf1e9e` |
| [holder-parts](holder-parts.md) | the holder in parts | stands | one type, `09362dd` |
| [observing](observing.md) | watching a server without slowing it | stands; our own histogram is gone | our histogram, `2327fa7` |

## Proof

| entry | decision | now | the loser |
|---|---|---|---|
| [simulation](simulation.md) | the simulator | stands; its rollbacks are superseded by recovery |  |
| [squeezes](squeezes.md) | simulating servers that are short of CPU | stands |  |
| [spec](spec.md) | every simulated answer is held to a model | stands |  |
| [power-cuts](power-cuts.md) | the real host on disks that forget | stands |  |
| [blind-bugs](blind-bugs.md) | bugs chosen without a look at the tests | a record |  |
| [outside-the-core](outside-the-core.md) | tests that walk a list, for the host, the commands and the client | stands |  |
| [linearizability](linearizability.md) | judging a busy shard | stands |  |
| [record](record.md) | a record that survives its writer | stands |  |
| [fleet](fleet.md) | a fleet whose processes never talk | stands |  |
| [faults](faults.md) | real faults that leave nothing behind | stands |  |
| [clocks](clocks.md) | judging machines whose clocks differ | stands |  |
| [many-machines](many-machines.md) | runs on many machines that anybody can repeat | stands |  |
| [etcd](etcd.md) | running etcd at its best | stands |  |
| [baseline](baseline.md) | the version from which tuning began, `cd13f83` | a record |  |
| [bugs](bugs.md) | bugs, and what found each | a record |  |
| [what-gives-way-first](what-gives-way-first.md) | what would break at ten times the size | older than heartbeats and paced granting |  |

[The unreleased work](unreleased-work.md) says which features are in the history and not in the tree, and why.
