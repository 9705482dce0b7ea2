# Writing a client of your own: the details

The manual once had these details. They were true at version 10, and few users need them. [Writing a node](../../docs/use/writing-a-node.md) has the rules.

## Sessions

Unary calls can do everything. To cost the servers less, to be told of a vacancy at once, or to ride through a change of leader
without a new connection, open `SessionService.Open` to any voter and send the same requests on it:

1. Check the cluster id in the first `View`. Keep the configuration with the highest number, on disk.
2. Register with your `heartbeat_interval`, a fifth of the ttl or less, and send a heartbeat with `keep_all` that often. Put the greatest
   `stamp` of any answer, compared as bytes, in [each call](../../docs/use/writing-a-node.md).
3. `Stand` for your shards, one request at a time. Answer a `canvass` notice with a `Bid`, an `invite` with an `Acquire`
   (or a bid that declines), and a `yield` by finishing your work and releasing. An `Accept` takes up many invitations
   at once; count its leases from the *first* copy that you sent. Repeat it until it is answered, since it may be granted
   whether or not you wait. Do not ask again for a shard that it did not win: another invitation will come if it should.
   In a large fleet, also set `takes_rosters` and answer each `Roster` with an `Offer`, as [succession.proto](../../api/tenure/v1/succession.proto) says. That costs the leader a fifth as much.
4. Keep sessions to two voters, chosen at random, and send everything by one that is a follower. That keeps the fleet's packets from filling the leader's link.
   If a delivery says `crowded`, and your other session answers, end this one and stay away for half a minute.
5. If a heartbeat is 50 ms late, send it on the other session too. If only that answers, send there whatever the first owes.
   Do the same at once if the first is to a leader, and the other's `View` has a later term.
6. Answer slowness with less. While two heartbeats are unanswered on a session, send another only after a quarter of the ttl, and let the next stand for all that fell due meanwhile. Keep to the `credit` in the
   last delivery. Do not dial another server while this one answers at all, even with `OVERLOADED`.
7. To free a grant that you never heard of sooner than in a ttl, leave `if_token_sum` out and compare `token_sum` yourself, unless the answer says `interim`. If the sums differ by the same
   amount twice running, or for a whole ttl, send your tokens with a `complete` range, and be told the `orphans`. **An orphan may be a grant that has reached you since
   you made the list.** Release one only if at that moment you neither have its token nor are asking for its shard, and then keep rule 3 for it.

[`internal/core/holder`](../../internal/core/holder) is all of this without the I/O, and the scripts in its
[`testdata`](../../internal/core/holder/testdata) show what it does in each awkward case. Its part in safety is one file,
[`leases/leases.go`](../../internal/core/holder/leases/leases.go).

## Noticing lost history

Answers have a header `tenure-stamp`, over both JSON and gRPC. Keep the greatest that you have had, compared as text, and send it in the same header of every call. If the servers are ever
[put back in time together](../../docs/operate/disasters.md#history-that-was-lost), the stamp shows it, and your node gets no token that its database may already have seen. Save the stamp after each grant if
your next process should know it too. It belongs to one cluster, so forget it when you move to a restored one.

A refusal with `history_lost` is the sign. While its reason is `NO_QUORUM`, go on retrying as usual. When it is `STALE_INCARNATION`, an operator has accepted the loss: stop everything, and then register again.

The Go client does all of this. It keeps the stamp beside its `StateFile`, and ends the `Node` with `ErrHistoryLost` when it is time to `Join` again. `tenure hold` joins again by itself.

## Which cluster a node joins

A node talks only to the cluster that `Cluster.ID` or its `StateFile` names. **Give it one of the two in production;** for `tenure hold` they are `--cluster-id` and `--state-file`.

With neither, a node, a `Conn` or a command first asks every address that it was given. While they answer for different clusters it uses none: a node or a router waits, and a call fails. The error says what each claims.
It disregards a server that is left over from before a restore, once most of that cluster's addresses answer for the new one. A silent address that is not a member's is given 0.3 s, or 1.2 s if most of the list is unaccounted for.
A node also waits until most of its list is, or was, that cluster's, unless the list names the whole cluster. So it joins another cluster, and can lead beside the true holder, only if most of its list has gone to that one.

## Crashing

If your process dies and its machine lives, its shards need not wait for the ttl. Whether that is safe depends on what else is doing its work, so you have to say:

| `Config.Work` | after a crash, the leases | it is right if |
|---|---|---|
| `MayOutliveProcess`, the default | run out | any other process leads on the node's word: a child, or a daemon that was given a `Deadline` |
| `DiesWithinMargin` | are released after the `Margin` | the work is done in this process, and its last writes may still be on their way |
| `DiesWithProcess` | are released at once | nothing of it can take effect after the process has gone |

With either of the last two, `Join` starts a *coroner*, or fails. That is a child which releases the node's leases once the kernel says that the
process has gone, whether or not it is restarted. It needs Linux 5.3, and `Cluster.Certs` rather than `Cluster.TLS`. It has no connection until it is needed.

Nothing has to be installed, because the coroner is your own program, run again. It is diverted while the `client` package is initialized, so `main` does
not run, and nor does the `init` of any package that imports `client`. Those of other packages may. If they must not run twice, or the node
is a library in another language's program, set `Coroner.Program` to `tenure`.

| if | then |
|---|---|
| the process starts others after `Join` | they inherit a pipe, and nothing is released while any has it open, which may cost the ttl. Do not rely on it: `sudo` and Python's `subprocess` close the pipe |
| it calls `Drop`, or a `Close` is cut short | the coroner has gone when that returns, and the leases run out |
| it replaces itself by `exec` | its leases run out, and the next `Join` that wants a coroner clears the old one away |
| the process is large | it is not gone until its memory is freed. That took 0.2 to 0.3 s for each GiB of ordinary pages on a busy virtual machine, and 13 ms for 4 GiB of huge pages |
| systemd runs it | the coroner ignores the `SIGTERM` that follows a crash. `KillMode=mixed` sends it `SIGKILL` instead, which costs the ttl |
| it is the first process of a container | the coroner dies with it, which costs the ttl. Start it from a supervisor, or from this script, with a sleep that is longer than the margin |

```sh
"$@" & trap 'kill $!' TERM; wait $! || wait $!; status=$?; sleep 1; exit $status
```

## The Go client

The package is [`client`](../../client); `go doc -all ./client` has the details, and its
[examples](../../client/example_test.go) run as tests. Until the module is [published](../../docs/operate/installing.md#publishing-a-release), tell yours where the checkout is:
`go mod edit -replace tenure=PATH`, and `go mod tidy` once you import `tenure/client`.

```go
node, err := client.Join(ctx, client.Config{
	Name:    "db-17",                 // The name in its certificate.
	Address: "db-17.internal:5432",   // For routers.
	Cluster: client.Cluster{
		Servers:   []string{"t1:7400", "t2:7400", "t3:7400"},
		Discovery: client.SRV("_tenure._tcp.internal", ""),
		StateFile: "/var/lib/db/tenure.json",
		Certs:     "/etc/tenure/certs",
	},
	Margin:   2 * time.Second, // The longest that db.Demote takes.
	Progress: db.EpochAndOffset, // See "Positions".
	// Only if no other process leads on this one's word. See "Crashing".
	Work:      client.DiesWithinMargin,
	OnOverrun: client.Die,
	OnLease: func(lease *client.Lease) {
		db.Promote(lease.Context(), lease.Shard(), lease.Token()) // It stores the token before any other write.
		select {
		case <-lease.Context().Done(): // It lapsed, or the node is closing.
		case <-lease.Yield(): // An operator is moving the shard.
		}
		db.Demote(lease.Shard())
		if !errors.Is(lease.Err(), client.ErrLapsed) { // A lease that lapsed may resume.
			lease.Release(context.Background())
		}
	},
})
...
defer node.Close(shutdownCtx)
err = node.Stand(ctx, client.Candidacy{Shard: "orders/17"}, client.Candidacy{Shard: "orders/18"})
...
<-node.Done() // Another process has joined as db-17.
```

**Restarting.** A new process stands for nothing until it calls `Stand`. That costs the cluster least if it stands for the same shards on the same terms, in one call: the client then sends
only a digest. In other languages, see `as_before` in [`node.proto`](../../api/tenure/v1/node.proto).

**Getting a shard.** `Stand` for the shards that the node has replicas of. When one is vacant, the cluster asks its
live candidates for their [positions](../../docs/use/writing-a-node.md#positions) and chooses the furthest ahead, then the highest priority, then the least loaded.
A node that has just released the shard gets it again if it is the furthest, until it has had its tries. [Choosing a holder](../../docs/operate/choosing.md) has the rules, and `MaxLag`, which bounds the loss.
A replica that must not lead for now stands as `Unfit`, and its `Condition` [tells operators why](../../docs/operate/standbys.md). If any node may take any shard, skip all that and call
`node.Acquire`.

**Holding it.** Check `lease.Held()` before acknowledging a write, and before serving a read that must be current. It
reads one clock and takes no lock, so it is right even when the process has just been frozen. `lease.Context()` is for
stopping work in the background.

```
  heartbeat sent                               Lease ends     deadline        others may be granted it
       |------------------------------------------|--- Margin ---|--- 2% of the ttl ---|
```

One heartbeat keeps all of a node's leases, and five or more go out before a Lease would end. A longer `TTL` rides out longer outages of the cluster; a
shorter one replaces a dead node sooner. See [choosing a ttl](../../docs/operate/production.md#choosing-a-ttl). [The failsafe](../../docs/operate/failsafe.md) rides out an outage of any length.

**The margin.** `Join` fails without a `Margin`, because only you know how long it takes to stop. A node that checks `Held` before each act
has nothing to stop, and says `client.NoMargin`. If `OnLease` has neither returned nor released when the margin is used up, the package logs an error
and calls `OnOverrun`. Set that to `client.Die` if killing the process ends its work. A process that was frozen is told only when it thaws.

**Losing it.** A `Lease` that has ended stays ended, and `lease.Err()` says why. One that an operator has revoked ends with `ErrStaleToken`, and has its margin.
After `ErrLapsed` the package goes on
renewing the token. If the cluster was only out of reach, the lease resumes: `OnLease` is called with a new `Lease`
and the same token, once its previous call for that shard has returned. If you do not want it back, `Release` it.
A node that cannot promote should release too, or it will hold a shard that nobody leads. The cluster counts that as a failure, and paces the next tries. To give a shard up for another reason, use `ReleaseAs(ctx, client.Planned)`.
The package releases by itself a lease that you have not
been given within a ttl: one that resumes when there is no `OnLease` and is not acquired again, or a new one whose `OnLease` has not returned from the last.

**Fencing.** In the storage layer, keep a `client.Guard` for each shard. It saves each new token before anything happens
under it, so a restart of the storage lets no older holder back in. `OpenGuard` uses a file, and locks it: a second process gets
`ErrGuardInUse` until the first calls `Close` or ends. Close it before its directory is moved or replaced, or it refuses new tokens. `NewGuard` uses a store of your own, which you must keep to one Guard at a time.

```go
guard, err := client.OpenGuard(filepath.Join(shardDir, "token"))
...
err = guard.Raise(request.Token) // When a new holder takes over, before it reads what its predecessor left.
...
err = guard.Do(request.Token, func() error { return shard.append(request.Rows) })
```

**Metadata.** `lease.Put` and `Delete` write small facts about the shard under its token, with `client.IfRevision` for
compare-and-set. Any node reads them with `node.Get` and `List`.

**Errors.** The package retries until a call has a final answer, its context ends, or 2 s are nearly up. That error matches `client.ErrNoAnswer`, and `tenurev1.RefusalOf`
has its retry hint. To wait for longer while a leader is in reach, as on very slow disks, set `Tuning.CallTimeout`. `Stand`, `Withdraw`, `Restarted`, `Release` and `Close` go on
regardless, and calling one again waits for it. Only `Join` waits for as long as its context. A call that
fails had no effect, unless `errors.Is(err, client.ErrOutcomeUnknown)`. Then read the key to find out, and make the next
write conditional.

**Stopping.** `node.Close` withdraws and ends the leases. From then on each lease's `Remaining()` counts down the `Margin`, and
its token is released when that has run out and `OnLease` has returned. Call `lease.Release` as soon as you have stopped, and another
node takes over at once. An `OnLease` that does not return keeps its own shard, and delays the others by a second. `Close` waits for it, for the margin and a ttl, and then
fails while the closing goes on. So to leave from within `OnLease`, use `go node.Close(ctx)` and return. `Close` and `Release` return nil only once the cluster has confirmed the release.
A `Release` speaks only for its own `Lease`: if the token has also been given out as another, before or after
a lapse, that one gets its margin too.

A node with more than 256 leases does not end them all at once, or its shards would wait unled behind one another. `Close` ends each when the cluster can give it to a successor, for
up to two thirds of the time that its context leaves, and then the rest. So call `Close` before you stop serving. If you have stopped already, release the leases first, which is quicker. A client of your own can do the same with the calls `Leave` and `ReleaseMany`.

While an operator is [rebalancing](../../docs/operate/planned-work.md), `Progress` is also called for shards that are led, on the holder too. So it is for a drain, and for a quorum.
It is called once more before each planned release, in `Close` and after a `Yield` too. The release waits for that, unless it has hung for 15 s. Give `Close` time to read every shard's: just before its deadline it releases the rest with none. A shard whose last position was not read waits for this node, or for an operator, unless the error was `ErrReplicaDown` or its replicas keep no positions.
If a promotion takes time or can fail, set `Config.Leading`, so that a drain or a move succeeds only once the node leads.

**Routing.** `client.Dial(cluster)` gives a `Conn`, and `conn.Router` a table of holders that keeps itself current. It
can trail the cluster, so a node must still check `Held` for each request that reaches it. `Router.Age` says how long ago the table was known to be current.
A program that has a table of its own can take the updates from `conn.Follow`. [Any server serves them](../../docs/design/routers.md).

**Many lookups.** `tenurev1.NewLeaseServiceClient(conn.Followers())` sends reads to a follower, where they cost the leader nothing and are still linearizable. Each takes a few
milliseconds longer, or one more round trip between regions, and a `Get` says why a shard is unled only with `explain`. A node's own reads go that way already.
Over JSON or plain gRPC, add the header `tenure-any-server: yes`. Without it a follower redirects, and it may do so with it too.
