# Testing etcd's API from outside

No test of Tenure had been written by anybody else. Serving etcd's API let us use other projects' suites, and a real etcd as an oracle.
[The results](../../docs/evidence/etcd-compatibility.md) are in the evidence. This has the choices behind them. Each piece was first run against a real etcd, so that a failure on Tenure would be Tenure's.

## One process that stands for three servers

Patroni's harness starts one process named `etcd`, and freezes it to stop all service. The others kill it. We weighed three ways, and built only the last.

| | |
|---|---|
| `exec` one server | nothing would be forwarded, and forwarding is what is ours |
| three servers within one process | it is not the program that users run |
| three `tenure serve` behind a relay, whose address they advertise | freezing the relay stops all service, and the servers die with it |

The servers go on counting a lease while the relay is frozen. A frozen etcd ends it on waking, and no client can tell these apart.

## What the differential test found

All the short suites passed on the first version of the server. All twelve first seeds of the differential test failed on it, within twenty revisions. Four differences were mended:

1. A put with both an unknown lease and `ignore_value` of a missing key got the other of the two errors.
2. `FailedPrecondition` was HTTP 412, and is 400 in etcd.
3. etcd lets one nested transaction delete what an earlier one has put, though not the reverse. We refused both.
4. When one revision puts and deletes a key, etcd's event for the delete has the value from before that revision. Ours had the one just put.

Our first mend of the last was wrong for a key that is deleted, put and deleted. Twelve seeds of the differential test missed that, and seed 285 of the simulator found it.

We did not copy one difference. Given a sort target, no order and a limit, etcd cuts the keys off first and sorts what is left, which is not what its API says.

A longer run crashed etcd 3.7.5 itself. It checks a put with `ignore_value` or `ignore_lease` against the keys as they were before the transaction, and its check for a key that is both put and deleted has gaps, so the put can find
nothing and index an empty list. The generator now avoids that.

The lab found two more, in time and not in answers. A spare held each call for 5 s, though it may never have a leader, and now refuses at once. And a server that was cut off from the leader did the same to a caller who had
asked not to wait for one, and now gives up after 2 s.

## The import is a copy, and the pause is the fence

A mirror that follows etcd would seem to allow a move with no pause. But two stores cannot share one leader key: each would let a node take it before the other had heard. So the safety has to come from Patroni, and the import
can be a plain copy. Patroni's pause is a field of a key, so the copy carries it, and leaving etcd paused for ever makes a forgotten node harmless.

A lease is granted again with its whole ttl, and not with what it had left, since its holder may renew it in etcd just after we look. Keys are written one at a time, in the order of their creation, and not in batches: keys of one
transaction share a revision, and the waiters of one of etcd's locks would then all be first.

## A wrong guess: that a DNS name was enough

Patroni goes back to its configuration when every server that it knows has failed, so we gave it a name, and destroyed all three old servers at once. Patroni 3.0.2 passed. 4.0.7 demoted its primary at the second swap.

Its log shows it selecting a new server, and then sending a keep-alive to the three old ones for 5 s more. A request keeps its own copy of the list, and takes a new one only if its own refresh changed the list. Another thread, by the code the watcher's, had refreshed it first. Nothing
that a destroyed server does can help. With `use_proxies` the list is only the name, and never changes: nine swaps then passed with the same faults and timing.

The servers can bring that about by themselves, if each advertises the name. Patroni then needs no setting but `host`, and when a request fails it looks the name up again.

| Patroni 4.0.7 without `use_proxies`; the same faults and timing | swaps | outcome |
|---|---|---|
| each server advertises its own address, first version of the port | 2 | demoted at the second |
| the same, present version | 3 | passed. The race between Patroni's threads is still there, so this was probably luck |
| each advertises the DNS name | 6 | passed; the longest wait for a commit was 251 ms |
