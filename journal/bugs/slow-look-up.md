# slow-look-up and no-address-remembered: name servers that were slow or down stopped the service

**Fixed,** by package `internal/network/lookup`. [The manual](../serving/server-details.md#names-and-addresses) says what still needs a name server.

**How it showed.** With the first of two name servers dead, every look-up took 5 s. No node joined, a rolling restart cost a healthy holder its
lease, and the PostgreSQL example shut down its primary because its check could not resolve its own name. With both dead, nothing happened
until the servers' links were cut for 2.5 s. Then there was no leader until DNS returned.

**The cause.** Each dial's deadline of 1 to 2 s included its look-up, each retry began afresh, and no address was remembered.

## The options

Only the last was built. The others were rejected by reasoning.

| option | why not |
|---|---|
| Longer deadlines | They are short so that a dead server is soon passed over. They would not help without DNS |
| A cache that keeps to the records' ttl | Go's resolver does not give the ttl, and an outage can outlast any |
| Dial the remembered address first, and look up only if that fails | If something else answers at the old address, the move is never seen |
| IP addresses in the configuration | Each move would be a reshape, and a name can lead elsewhere for each caller |
| **Ask on every dial, let the look-up outlive it, and use the last answer after 50 ms** | |

## What each part gains

Single runs on two shared cores, in network namespaces with name servers of their own.

| part | case | result |
|---|---|---|
| The look-up outlives its dial | `cluster status` when every answer takes 1.3 s, and 4.5 s | 1.39 s and 4.92 s. It used to fail |
| A later name server is asked after 150 ms | `cluster status` with the first dead | 0.20 s, against 0.05 s in health |
| The last answer is remembered | links cut for 2.5 s, with no DNS | a leader 0.1 s afterwards |
| Servers save their answers | each restarted in turn, with no DNS | the cluster whole after 0.09 to 0.23 s |
| Watchdogs and coroners look up in advance | `hold` killed, with no DNS | released after 0.06 s |
| Hooks read `run`'s answers, and libpq is given `hostaddr` | a switchover of PostgreSQL, with no DNS | commits after 0.6 s |
| Every dial asks again | a server restarts at another IP address | the cluster whole after 0.34 s |

## Wrong guesses

- **That outliving the dial was enough.** A command lives for 5 s by default, which is just what a dead first name server costs, so every
  command would still have failed. Hence the queries to later name servers. Only their records count, and not their denials, since a second
  name server is often a public one.
- **That one patience would do for a move.** If the answer takes over 50 ms, the dial has begun at the old address, and a server would wait
  there for 5 s. So a dial adds the new addresses when they come. It also tries a name's addresses side by side: Go gives each at least 2 s, which is more than a node's deadline.
- **That a stale address is always harmless.** It is for servers and nodes, which check ids. So an answer is kept even when the name ceases to
  exist, as an unready pod's does. But PostgreSQL's members all show one charter, and one that had been given another's old address could
  have promised twice. The example refuses a remembered address that two members share, and `run` never reads its predecessor's file.
  A reshape takes no newcomer by an answer that is over 10 s old.
- **That a will could carry the addresses.** A coroner refuses fields that it does not know, so a new node could not have used an older `tenure` as one.

**The cost.** While name servers are slow, a dial may wait 50 ms. A `Conn` or a watchdog looks each server up once a minute.

**The tests.** Those of `internal/network/lookup` run on a simulated clock, and `TestTheProductLooksUpNamesOnlyHere` finds a dial that goes round the package.
`TestWithoutNameServersAHookUsesTheAddressesThatRunHasSaved` is the example's.
