# The holder in parts

`holder.Node` had 113 methods and 54 fields. Its six embedded structs had no methods of their own, so any line could touch any
field. The two rules that safety rests on were short, but to be sure of them a reader had to go through all 2,258 lines: a
renewal's deadline was computed in `renewals.go`, an accept's starting time was patched in `leases.go`, and the note that keeps a released token from
coming back lived in the record of who was waiting for the shard.

It is now a shell of 24 methods around six packages.

| part | owns | knows | methods |
|---|---|---|---|
| `leases` | deadlines and spent tokens | nothing | 23 |
| `calls` | operations, copies, the write window, backpressure | nothing | 32 |
| `routing` | sessions, their health, places to dial | `calls` | 45 |
| `heartbeats` | when to beat and renew | `calls`, `leases` | 9 |
| `grants` | who wants which shard; acquire, accept, release | `calls`, `leases` | 16 |
| `candidacy` | stands, bids and invitations | `calls` | 11 |

The code grew by two fifths, to about 3,150 lines: constructors, doc comments, assertions, and one statement to a line.

## Where the walls went, and why

**Six parts and not three.** The plan had `leases`, `calls` and `routing`. But keeping a lease takes calls, so `leases` would have imported
`calls`, and had waiters, request ids and bids in it. The aim was that it be the only thing to read. So whatever *makes* calls about leases is outside it,
and it is only told what came of them. It relies on two facts, which its package comment states. `leases_test.go` holds it to that with an adversary that keeps the two and
otherwise does anything. Six bugs were planted in the package, one at a time, and that test found each.

**A release is made by the part that spends the token.** `Book.Surrender` stops the application, spends the token and returns the request. No caller can
have the one without the others.

**A session's unanswered copies belong to `calls`.** They had been in the session, and that was the knot: sessions requeued calls, and calls asked sessions whether they might
send. As a `calls.Stream`, which a session merely holds, the arrow points one way. Routing says which stream and which classes, and `calls` does the rest. Routing also needs a
heartbeat now and then to try a session with, and gets it through an interface of one method.

**No part calls back.** The other way was to give each `Op` a function to run when it finishes. It would have made the shell shorter, but registration and supersession end
the whole node, so some of those functions would have been the parent's. Instead a method that finishes an `Op` returns it, and one switch in the shell shows where each goes.

**One wall is not where it should be.** The renewal schedule has nothing to do with safety, but is in `leases`, in a file of its own. Leases that lapse together are reported in the
order of that heap, so moving it would have changed the simulator's traces, and cost the proof below.

## Showing that nothing changed

`tenure-lab sim --runs 10000 --digests` prints a hash of each seed's whole trace. It printed the same for `09362dd` and for `de3da10`, which is the split, and no story changed.
The unpacking, the types and the renames came after it, and were compared on 300 seeds.

That proves less than it seems to. The simulator's nodes never abandoned a call, batched renewals or gave them phases. So a throwaway test also drove the old and the new
`Node` with the same 300 random events for each seed, with all of those, and hashed every field of the effects. Of 14,261 seeds, 14,259 were the same. In the other two the
make-believe server granted a token again after it had been released, which no real one does. The latest renewal of a token used to be kept with its lease, and is now kept by token, so
there it outlived the lease and was overtaken where it had been sent.

The next seed stopped both versions alike: a session that had just become active was already past its timeout, so the node asked to be woken in the past. That costs a real node one more
flush, and was left as it is.

The walls are not free. `BenchmarkRenewal`, the best of three alternate runs on a very busy machine, with the same allocations:

| a renewal | before | after |
|---|---|---|
| piggybacked | 0.26 µs | 0.28 µs |
| alone | 1.8 µs | 2.1 µs |

## Room for what comes next

- *One heartbeat that keeps all of a node's leases* changes what `heartbeats` sends and `Book.Renewed`, and removes `leases/schedule.go`. Neither `calls` nor `routing` need know.
- *A budget for copies and retries* belongs in `calls`, where `copyFor` makes every copy. `resend` asks for every repeat that is queued, and `SendAlone` sends the two
  kinds that are not: probes, and the heartbeat with which a silent session races its successor.
- `routing` was moved with its logic as it was. It is the largest part, and is due to be rewritten.
