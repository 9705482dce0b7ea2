# Routers

This was a page of the manual, and is kept whole as it stood at `404742ec`, for its details. [The manual](../../docs/design/routers.md) has the present state.

A *router* is a program that keeps the map from shards to their holders, in order to send each request to the right node. This page
describes how servers keep thousands of them current without taking anything from the leases. [Writing a node](../../docs/use/writing-a-node.md) shows how to
start one, and [the journal](routers.md) has the alternatives.

## Two forms of a watch

Both are `LeaseService.Watch`, and any server serves both.

| | plain | packed |
|---|---|---|
| in the Go client | `Conn.Watch`, which asks the leader | `Conn.Router` and `Conn.Follow`, which prefer a follower |
| gives | the holders, and then every change, in order and once | the holders, and then the last change to each shard in each batch |
| fields | the whole lease | node, address and token |
| bytes for a shard that falls vacant and is granted again | 92 | 6.5, or about 13 if each grant goes to another node |

The bytes are for names such as `db07/shard-1234`. Random names, such as UUIDs, cannot be sent in less than their entropy.

## A server's part

The code is in `internal/server/watch`.

**The feed.** The loop hands over each update's changes of holder as it applies them, which costs it one append. The first change after a quiet
spell is sent at once, and later ones gather into a *batch*. That takes 50 ms, or up to 200 ms while news has over half of the budget or goes to over 8,000 watchers a second, so a storm makes larger batches and not a queue of them. A batch is sorted by shard, so the part for a prefix is found by binary search,
and only the watchers of that prefix are woken. A server keeps the last 64 MB of changes, which is two million if names take 14 bytes, and forgets them when it restarts.
A follower that lacks the changes which a plain watcher asks for sends it to the leader.

**Opening lists** are read from a view of the store, so a server keeps no second copy of the map. Watchers that come together share a view.
The first revision that a watcher is given covers all that was acknowledged before it asked.

**Encodings.** Each page of a batch or of a list is encoded once for each prefix and form, and the same bytes go to every socket. At most 64 MB of them are kept. Until it has been sent, a page also counts against the connection that first needed it.

**Confirmation.** All that a server has applied is committed, and every server numbers it alike, so any server's map is exact at its revision.
To know that it is also current, a server that has watchers asks the leader for a confirmed index ten times a second, as it does [for reads](../../docs/design/architecture.md#a-read). One answer serves all of its watchers.

| rule | why |
|---|---|
| An answer counts only if the server has applied that index within 0.5 s, and within a second of asking | a server that lags must not vouch for its map |
| A new watch begins only after an answer to a question that was asked after it arrived | its first map is not stale |
| Each pulse needs an answer that the watcher has not yet been given | a server that is cut off falls silent after at most one more pulse |
| When no answer has counted for 1.5 s, the server ends its watches with a transient refusal | a watcher does not wait where there is no news. An election takes less, so watches outlast it |

## One budget

All of a server's watchers, lists and backups, and the callers of [etcd's API](../../docs/use/etcd.md#under-load), share one budget (`internal/server/budget`). It is a third of the server's cores, or `--watch-rate`
bytes a second, whichever runs out first. The metrics and the status page are paid for from it too.

- **Leases outrank it.** While the server is so far behind that it asks its sessions for a gap, news costs twice as much, and all else eight times.
- **News outranks filling.** While both wait, lists and backups have an eighth. etcd's API gets twice what they do.
- **Callers take turns, and so do each one's connections.** So a thousand watches delay the others as one large watch would. What the budget pays for is not charged to the caller's own share, so routers may share a certificate.
- A page of a unary list that has not had its turn within 1.5 s is refused as `OVERLOADED`. Pages of up to 16 KiB do not wait.

## A router's part

The code is in `client/updates.go`.

A router has one stream, and keeps its connection to each server that it has tried. Each router has its own order of preference among the followers, and puts the leader after them. If it is not at its first choice it tries
a better one about every 10 s, so routers spread out again when a server returns. They leave a new leader within 2 s, before the leases that were lost with the last one expire.
They leave a server that is being removed as soon, for a newcomer if need be, so their handshakes are made while news still comes. The stream tells it of each new configuration, so it asks the leader nothing.

When its stream ends, or has been silent for 0.6 s, it opens one at the next server, and at one more every 0.25 s. It keeps whichever speaks first, and goes on from its own revision. A stream is not silent while a page is still arriving, or while its socket has bytes that the router has yet to read. Each list that falls silent doubles the silence that the next one bears, up to 16 s.
If no server has the changes since then, it skips ahead by listing again, and its old table serves until the new one is whole. That happens when it is over 64 MB of changes behind, and can happen when all
the servers have restarted together. Until the list begins to arrive, it goes on asking the servers that have not answered. If a list takes over 5 to 15 s, the router now and then reads another server's beside it, and changes over if that overtakes.

A quiet router gets four pulses a second, which are eight packets. With `Cluster.SlowPulse`, or `slow_pulse` in the request, it gets one, and bears 1.35 s of silence.

`Router.Age` is the time since a server last vouched for the table. It counts from when that server asked the leader, so it rises if news is late between the servers, or queues on the way from them. To tell that from drift, a router asks for its server's clock when news seems late, and every five minutes. A router whose certificate comes to be for other shards lists again. A slow caller of `Follow` is given all that came meanwhile as one update.

A server that lags but still applies changes goes on sending them, marked as unconfirmed, so its routers can be about 2 s behind before they leave it.

## Limits

When 700,000 shards change hands, each router of the whole map is sent 4.5 MB. To keep up with that in 3 s at the default `--watch-rate`, a server can have at most about 350 of them, so give
a router a prefix where it needs only some shards. A `Router` of 2 million shards is sent 14 MB, fills in 1.4 s from a server of eight cores, and keeps 110 MB.
When 667,000 shards are granted in 0.5 s, a server of four cores has sent the last to 1,670 routers [0.3 s later](routers-at-full-size.md), or 0.9 s if it is behind with its calls. With 120,000 shards, 5,000 routers of which 1,000 want the whole map are at most 0.7 s late through
the loss of a rack and of the leader, and 1.0 s late when every server is replaced under TLS. [Each figure is of one run](routers-in-a-storm.md), on one machine. A router whose server loses power waits 0.6 s before it asks another.

## A page

A page stands alone, and has at most 32,768 shards. Numbers are unsigned varints. It begins with the number of shards and the number of holders, which are followed by seven columns.

| column | for each | holds |
|---|---|---|
| 1 | holder | the name of its node. Holders are numbered from 1 |
| 2 | holder | its address, written as a name |
| 3 | holder | its least token in the page, less the least of all. The column begins with that least |
| 4 | shard | its name |
| 5, 6 | shard | the low byte, and the high byte, of its holder's number. Zero means vacant |
| 7 | shard that is held | its token, less its holder's least |

A column is written as twice its length, plus one if it is compressed with Zstandard, and then its bytes. A name is written as the number of bytes that it shares with the name
before it, the length of the rest, and the rest. `internal/network/routes/page.go` reads and writes pages.
