# Tests for what lies outside the core

## The problem

A reviewer planted 23 bugs. All 11 in the core were found, and 7 of the other 12 were not. The core has searches, which find what nobody thought of. The host, the commands and the client
had examples, which find what their author thought of.

## What was added

A test for each survivor would have found those seven and no others. So wherever a list exists, the test walks the list, and fails when it has a new member.

| kind | how |
|---|---|
| the order of the host's steps | a real loop is held still while the test lines up what it will find, so nothing depends on speed (`server/host_test.go`) |
| rights under load | every request of the contract, from every role, at a held loop whose queues are empty, filling and full |
| rights at all | every method in the descriptors, by gRPC and JSON, against a table that is written out apart from the code |
| flags | each flag of `serve` by what a real server then does. The list comes from `--help` |
| data that was set aside | a directory lives through branches of a random tree of logs, and the oracle compares the entries themselves |
| what a command sends | a stand-in leader keeps the requests, and gives the answers that a real one gives only in a race |

We thought of running whole servers under `testing/synctest`, for virtual time. The poller waits in `epoll`, where a bubble's clock cannot advance, so we did not try it.

## How good they are

Twelve bugs aimed at the first kinds were all found, which shows only that those tests can fail.

We then planted 36 more in `server`, `cli`, `certs`, `backup` and `client`, chosen by reading the code after reading the tests' names, and so biased towards gaps. They were planted many to a build, against
the short tests of those packages and of `e2e`, without those of `hold`, the power cuts or the audit. **Only 15 were found.** Among the rest, a follower served a backup, a leader with no majority went on telling a watcher that
nothing had changed, a watch opened with only its first thousand holders, `--dry-run` was dropped from `cluster replace`, and a `Conn` followed another cluster.

With the stand-in, the tests of streams and those of what a `Conn` remembers, 20 of those 21 are found. The last is a `Put` that does not copy its value, which matters only if a copy of the request is sent after the call has returned.
That 15 of 36 is the honest figure for code that nobody has yet attacked in this way, and the next dozen will do better only where they fall on a list that a test walks.

One real fault turned up: a backup was readable by everybody, though a data directory is private.

## The audit's false alarm

`make audit` failed 4 runs of 9 for a reviewer. A token that resumes after a lapse goes to `OnLease`, and `Acquire` returns it too, so two of the audit's goroutines led it. One released it, the other's write failed at once with
"the lease was released", and the judge took that for a request that the cluster had given up. With three loops of `Acquire` we saw it in the first run. The node now leads a shard from one goroutine at a time. To excuse that error
in the judge would have been shorter, but would also excuse a client that releases a lease by mistake.
