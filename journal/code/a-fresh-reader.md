# A fresh reader

Can somebody who has never seen Tenure find out why it is safe, and where a change belongs? This entry records one test of that, at `e03f2c66`.

**The reader was a model,** with no earlier knowledge of the tree, and it was the only reader. It started from the README, and did not open the journal.
It read the architecture, the glossary, the guarantees, `CONTRIBUTING.md`, and the pages on choosing, the failsafe, restarts and routers. It also saw the list of files, which helped two of its guesses.
It wrote its answers down, and then checked them against the code. The same reader then mended the prose, so nobody fresh has tested the result.

## Why two nodes cannot hold a shard

**The first answer.** A shard is granted only while vacant, and falls vacant by a release or an expiry. The holder counts 99% of the ttl from sending, and the leader 101% from answering.
A majority confirms the leader before it renews. A new leader starts the counts again, unless the node is suspected or the lease revoked.
Under the failsafe the holder needs every sponsor's promise, and the leader waits until one has retracted and its promise has run out.

**Against the code,** the argument was right, but had these gaps:

- The pages named files, and no function but `Lease.Held`. The reader guessed `Table.Grant`, which does not exist. The grant is `Table.RefuseLease` and `Table.BeginLease`.
- It could not say what stops a renewal between the proposal of an expiry and its commit. That is `LeaderState.Ends`, and the argument left the step out.
- It missed the third kind of unrenewable lease, that of a superseded process.
- It could not say why a holder gets no promise after a retraction. That is the sponsor's fence, which only the journal explained.

## Why a quorum's failover loses no confirmed write

**The first answer.** A write is on k of n members, and n−k+1 must answer that they have no more than the winner, so the two sets meet. Restarted members do not count, and the known position covers older writes.

**Against the code,** that was right (`Elects`, `Vacancy.elects` and `Vacancy.Reaches`). But no page made the argument: the reader derived it from the ten rules in `choosing.md`.
It could not say what keeps the old holder from confirming a write after the members have answered. An offer counts only if it was read after the lease had ended.

## Where a change belongs

| change | first answer | against the code |
|---|---|---|
| a database driver | a package under `internal/database`, and `drivers` | Right. The second half was a guess from the list of files. |
| an operator's command that changes replicated state | the `.proto`, `kind.go`, `server/api`, `dispatcher.go`, a command in `core/wire`, `core/orders`, `internal/cli` | **Wrong.** `tenure lease pause` has no line in `dispatcher.go`, and no command of its own in `wire`. The answer missed `call.go`, `registry/apply.go`, `core/state` and `lease/interim.go`. |
| a rule for which replica may win | `succession/rule.go` | Right. A preference among equals belongs in `placement`. |
| a metric | `server/metrics/metrics.go` | Right, but a guess: the table had no row. It missed `replica.Status`. |
| how the Go client retries | `core/holder/calls` | **Half right,** and a guess. A `Conn` retries in `client/conn.go`. |
| a stored field | a `.proto` of `core/wire`, and `introduced` | Right. It did not know that `state/state.go` lists the records. |

## What misled

| where | what | mended |
|---|---|---|
| glossary | It called a sponsor a standby, but the holder is one too. The architecture said the same. | yes |
| glossary | A revision was "the number of commands". An expiry raises it for each lease, and a restore makes it leap. | yes |
| glossary | "Leader" was never to mean a database's primary, but it did in `client` and `internal/database`. | in comments |
| glossary | "Quorum" is a shard's rule, but Raft's majority in `NO_QUORUM`. | it says so |
| architecture | The code's *office*, *interim*, *unrenewable*, *roster*, *offer* and *bid* were not explained. | yes |
| README, guarantees | *Holder*, *date* and *shed* were used unexplained. "Depends on anybody reading the log" meant a blocked pipe. | yes |
| `client.ErrReserved` | It said that the shard is vacant. It is also the refusal for a revoked lease, a drained node and an embargo. | yes |
| `holder/failsafe` | Comments such as "Tick is line 4" sent the reader to [the journal](../leases/failsafe.md). Line 4 there has the ask carry the *highest* revision, and the code sends the *lowest*. | the comments give the rules |
| `cli/sidecar` | *Turn*, *doubt*, *stray*, *stir*, *fuse*, *post*, *mark* and *last word* were each explained in one file or none, and used in all. | in the package comment |
| `holder/calls`, `holder/routing` | So were *gap*, *lane*, *ping*, *sound* and *carrier*. | in the package comments |
| `sponsors` | It cites the journal's lines in the same way. | no |
| `lease` | `Shard.Vacant` is false for a shard with no lease and no candidate, which the glossary calls vacant. A `Claim` is a fenced request, but package `claims` is about candidacies. `maxCredit` has nothing to do with a session's credit. | no |
| everywhere | A *mark* is five things: a replica's in `succession`, a digest in `lineage`, a record in Redis, an argument in `sidecar`, and the sync marker. | no |

The commonest riddle was a comment that gave a function's reason and not what it does, such as "checkDescent refuses what PostgreSQL would not".
The next was a pronoun whose noun was in another comment, such as "checkWhole fails for a database that did".

## What was mended

The architecture now names the functions for each step, argues the failsafe and the quorum, and follows one operator's command through the layers.
About 420 comments were rewritten, in `client`, `internal/cli`, `internal/database`, `internal/network`, `internal/process` and `internal/core/holder`. A comparison of Go's tokens showed that no code had changed.

The reader saw every comment in those packages, but the code around only some. It left a comment alone if it was not sure of the meaning, so some riddles remain, most of them in the drivers and the client's search for servers.
