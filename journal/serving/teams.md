# Teams: a certificate names its prefixes

**The problem.** In a trial with a store of 600 shards, a node with the certificate `billing-1` stood for them with a high position, took 115, and read their metadata. Nothing was logged.
[pg-outsider](../bugs/pg-outsider.md) was the same hole.

## Where the right is kept

| option | verdict |
|---|---|
| grants in the replicated state, by name | not built. They could change without a new certificate, but a server with no state could not check them, and issuing would need a running cluster |
| more OUs in the subject | no: programs of `6f57596e` refuse to load a certificate with two |
| an extension of our own | no: many outside authorities cannot issue one |
| **URIs among the alternative names** | chosen. A `tenure hold` of `6f57596e` kept its lease while its certificate was replaced by one of these |

No URI means all shards, so existing certificates keep working. A mistyped URI would then give all shards, so any other URI of our scheme is refused. A mistyped scheme cannot be caught.

## Asking for all shards

Two wishes conflict. A certificate for all shards should be asked for in so many words, and scripts that run `certs init` and then `certs issue node NAME` should go on holding any shard.

| option | verdict |
|---|---|
| always refuse the bare command | meets the first wish, and breaks every such script |
| only warn | leaves a shared cluster one slip away from the hole |
| a bare certificate reaches whatever no team has claimed | not built. It meets both, but needs claims in the log, lists with holes in them, and a certificate whose meaning changes while it is in use |
| **refuse once the authority has been used with either flag** | chosen. Whoever follows the present docs is refused from their first certificate on. An authority that has never heard of prefixes works as before, with a warning |

So the first wish is not met for an authority on which nobody has used either flag. A renewal keeps the prefixes that it finds. Otherwise an old script would widen every certificate that it renewed.

## Where it is checked

The server that has the connection checks every shard that a call names (`certs/reach.go`), so a relayed call costs the leader nothing more.
Five calls name no shard. For those the server attaches the certificate, and the leader decides (`leader/fence.go`).

- **The list of nodes.** The first plan was to refuse it. But the PostgreSQL example looks up its own incarnation and its peers there. So a registration stores its certificate's prefixes, and the list is filtered by them.
  The walk over hidden nodes is not cut into pages, because a cursor would give away a hidden node's name.
- **Heartbeats** renew by token. A node whose certificate was narrowed while it ran would have kept the other team's shards for ever. To end every such incarnation would cost a fleet its leases for changing certificates.
  To walk every such node after each election would cost 64 ms at the worst moment. So the walk is made once in a term, for 4,096 shards in a tick, and a node passes until its turn comes.
  A new leader's [interim](../consensus/interim.md) does not make this check. Either gap can only renew what a wider certificate of the same name was granted.
- **A list or a watch** has one prefix, which is narrowed to the certificate's. One that spans several of its prefixes is refused. Filtering would have kept watchers from sharing what is encoded.

## What it costs

`BenchmarkAuthorize` ran once and `BenchmarkFence` twice, on three cores of a crowded machine. No whole-system run was made.

| at the caller's server | role and name alone, as before | for all shards | with a prefix |
|---|--:|--:|--:|
| a heartbeat | 37 ns | 43 ns | 46 ns |
| a put | 35 ns | 43 ns | 77 ns |
| an accept of 4,096 shards | 37 ns | 42 ns | 47 µs, or 11 ns a shard |

| on the leader's loop, with 20,000 nodes and 2 million shards | |
|---|--:|
| one heartbeat of every node, with prefixes | 7.0 and 8.5 ms in all |
| the same, when every node has to be looked through | 64 and 66 ms, spread over 500 ticks |
| a list that passes over every node | 0.5 to 0.7 ms |
