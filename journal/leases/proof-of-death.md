# Not waiting for the dead

A shard was unled for a whole ttl after its holder died, however it died. For a lost machine there is no other way: nothing tells it from a cut
cable. But most deaths are of a process, and then the kernel knows. When `hold` was killed, its watchdog stopped the database at once, and the shard
stayed unled for another 8 to 10 s. Falcon (SOSP 2011) made the point: ask the layer below, and do not time out.

A wrong proof makes two holders, so the question was what may count as one.

## What is proof

| evidence | why not |
|---|---|
| the node's connection closed | a proxy, a firewall or a server closes it too |
| no process has its id | ids belong to a namespace and a boot, and are reused |
| the node has registered again | the old process may be running, on this machine or a clone |
| a lock on a file, taken since the same boot | see below |
| a pipe from the process has closed | a process that lives can close it, or exec |
| a pidfd says that it has exited | a child may be doing its work |
| **the last two together, seen by a child that the process started itself** | chosen |

We began with the lock, because it has a real gain: the restarted process can take it, so it works when nothing else has survived, as in a container. But the
file must say which incarnation held it, and whoever reads that must know that this is the same file under the same kernel. A file that was deleted and
made again needs an inode and a generation. A copy needs a boot id. On a network file system a lock can be lost while its holder lives. And virtual
machines that were resumed from one snapshot have the same boot id, and can have the same inode: each would take its own lock, and prove the other's
process dead. Every cure was one more thing to compare, and none met the last case. We did not build it.

The coroner has no such list, because nothing in it has a name. The process opens a pidfd on itself, and tells its incarnation down a pipe. None of
that can be copied without copying the machine's memory while the node runs, and two running copies of one process are two holders already.

| who watches | why not |
|---|---|
| a daemon on each machine | it is one more thing to install, and processes would have to find it by a name |
| the database's own program, run again | its `init` functions would run, and we know nothing of them |
| **`tenure coroner`, started by `Join`** | chosen. It has 4 to 6 MB of its own, and no connection |

The price is the container whose first process is the database. The kernel kills the coroner with it, and the shards wait for the ttl as they did.
An entry point of one line mends that, and is tested in a PID namespace.

## Safe by default

The contract was that a holder has stopped within its `Margin` of `Held` turning false. A death turns it false, so the coroner waits for the margin, as
`Close` does. A write that was on its way is then as safe as it was. With no margin there is no wait.

Children could have been left to the application, with a call to tie each to the lease. A protection that has to be asked for is missing where it is
needed, so the pipe is left open across exec and every child has it. One that has nothing to do with the shards costs time, and never an answer.

That went wrong once. To keep the pipe clear of a script's `exec 9>lock` we moved it to descriptor 100, and gave the test's child 50 files. The
lease was released while the child lived. Between fork and exec, Go parks descriptors on the numbers just above the highest that it passes on, without
looking at what is there. In a busy database that could be any number. The pipe now has two descriptors, a hundred apart.

## One call

`Release` would not do, for three reasons that are all races.

- A supervisor restarts the process in milliseconds, and a superseded incarnation may not release. `Deregister` may name any that there has been.
- An acquire that the dead process had sent would win a shard for a ttl. So the incarnation is ended, and not only its leases.
- The dead node would count as a live candidate for a second, and the canvass for its own shards would wait for its bid. So its candidacies go too.

`hold` has a watchdog for each lease, and each can vouch only for its own shard. So the call releases all, one or none, and an empty request releases
none. Where there are several, each [does without ending the incarnation](../bugs/watchdog-ends-its-siblings.md), which the others may need. A watchdog releases only if `hold` is dead. One that is frozen may thaw, find its lease renewed, and promote again.

Our first version gave all of a call's releases one revision. The watch cuts its batches at a revision, so a router could have missed the rest. We
saw that by reading; each now has its own.

## The report

The coroner first used a `Conn`, which asks every server who leads. That is three handshakes and two calls. Now it opens one session to one server, which
relays. For 400 reports at once over mutual TLS, to three idle servers, in five alternate runs on a very busy 32-core VM:

| | the servers' CPU | the callers' CPU | until the last was answered |
|---|---|---|---|
| by a `Conn` | 1.24-1.43 s | 2.1-2.5 s | 515-1,111 ms |
| by one session | 0.36-0.40 s | 0.4-0.6 s | 95-239 ms |

A connection kept open in advance would save the last handshake. It would also add half to the fleet's connections, and to every storm of them, for good. We did not try it.

## What it gains

These are from a 32-core VM that other work kept at a load of 50 to 220. The ttl was 10 s. We wanted 100 ms for one process and hoped for 20; for 400
processes, 400 ms and 150.

| from the kill to the next holder | median | worst |
|---|---|---|
| `hold`, with hooks that touch a file: six medians of three | 34-47 ms | |
| one process, on an idle cluster in plain text: 11 kills | 10 ms | 14 ms |
| one process of Harrowgate's fleet under its load, with TLS (`workloads/bench/process-crashes.yaml`): ten kills, at a load of 51 | 20 ms | 30 ms |
| the same at a load of 86 | 50 ms | 70 ms |
| 400 of them at once (`workloads/bench/rack-crashes.yaml`, with 100 MB of state): 20 runs, the best 0.78 s | **2.2 s** | **over 3 s**, when the run ended |

The last row misses by far. In most of those runs the cluster was short of cores, and on one machine the 400 coroners compete with it. But that may not be all.
In two of the best, timed in parts, the kernel's word had reached every coroner after 0.19 s, the last report was answered after 0.56 s, and the last shard was led
0.4 s after that. Plain text was no quicker. We suspect, and have not shown, that canvasses of dead nodes whose reports are still on their way take up the room
for notices until they time out.

In two runs the cluster stalled for seconds, and the coroners, which tried another server every 300 ms, sent 14 and 18 copies each. They now wait twice as long each time.

## A large process is slow to die

We expected the kernel's word within a millisecond or two. It comes only after the process's memory has been freed. Medians of 11, on the same busy VM:

| the process has touched | from `SIGKILL` to its exit | to the next holder |
|---|---|---|
| next to nothing | 3 ms | 19 ms |
| 1 GiB of ordinary pages | 331 ms | 348 ms |
| 4 GiB | 796 ms | 808 ms |
| 4 GiB of huge pages | 13 ms | 22 ms |

So a database with tens of gigabytes in ordinary pages gains nothing over a ttl of seconds. We know of two earlier signs, and built neither. A robust futex is
released before the memory is, but speaks for one thread, while another may be in the middle of a write. A second process that shares the address space could
be left to free it, as QEMU does, but Go cannot start one without assembly. And both would come before the kernel has finished the process's asynchronous
writes, which it does as it frees the memory.

## The lab had to kill differently

The judge ends a killed node's leases when the lab has seen it exit. A coroner hears of that at the same moment, and on a busy machine may act sooner than the
lab can note it, which would read as two holders. So the lab stops such a process, notes its death, and then kills it. The time for which its shards
are unled is counted from before the stop.

To see the tests, run `go test ./verify/e2e -run 'Dead|Proof|Child|Coroner|Clones|KilledHold'`.
