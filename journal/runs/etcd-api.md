# Other people's software on etcd's API

This was a page of the manual, and is kept whole as it stood at `404742ec`. [The manual](../../docs/evidence/etcd-compatibility.md) has the present state.

Vitess's, etcd's and Patroni's own tests run against Tenure unchanged, and random requests get the answers that a real etcd gives. Under the traffic of 3,000 Patroni clusters, a lost leader costs 0.11 s where
etcd's costs over 3 s, and Tenure's peak is about four fifths of etcd's. [The misses](#the-misses) are at the end.

The runs [beside etcd](#beside-etcd) and [the flood](#a-flood) had a virtual machine of 32 cores to themselves. The others shared one with other work.

## The suites

`make compat` fetches and runs them, as root on Debian 12, and fails if one cannot be had or if fewer tests pass than are given here. `make compat-short` leaves out Patroni's. CI runs neither.
The tests start a program named `etcd`. [Ours](../../verify/compat/etcd/main.go) starts three `tenure serve` and deals the connections out to them in turn, so most calls are forwarded.

| suite | passed | runs |
|---|---|---|
| Patroni 4.0.7, `behave` with `DCS=etcd3` | 64, as on etcd; 5 need Citus and are skipped | 2 |
| Vitess 0.24.4, `go/vt/topo/etcd2topo` | 5 of 5 | 2 |
| etcd 3.7.5's `concurrency` tests, with the file that starts an etcd replaced | 9 of 10. STM is left out, since it reads old revisions | 2 |
| `etcdctl lock` and `elect`, 3.4: mutual exclusion, a killed holder, a resignation and an observer | all | 2 |
| `tenure etcd import`, from an etcd with TLS and passwords | all | 2 |

Vitess's test of TLS makes certificates of its own, which Tenure would refuse, so there the program named `etcd` ends TLS. Tenure's own TLS is used [under Patroni](#under-patroni).

**One of Patroni's scenarios fails now and then, on etcd too.** "Check that slots are written to the /status key" looks without waiting for something that takes the primary two turns of its loop.
With its feature run alone on two busy cores, it failed 3 times in 16 on etcd 3.4, and 2 times in 8 on an earlier Tenure. We do not excuse it, so `make compat` fails when it does.

## The same requests to both

[The differential test](../../verify/drivers/etcd/differential) sends 1,500 random requests for each seed to etcd 3.7.5 and to any of three Tenure servers, a fifth of them as JSON. They have nested transactions, every
comparison, sorts, limits, leases and binary keys, and about a fifth are refused. It compares answers, revisions, errors, HTTP statuses and every watch's events. Sixty seeds in a row, from 100, agreed in all 90,000 requests. `make compat` runs four.

It allows these differences:

| etcd 3.7 | Tenure |
|---|---|
| reads an old revision | says "compacted" |
| with a sort target, no order and a limit, sorts only the first keys | sorts them all. The test does not send this |
| panics at a put with `ignore_value` or `ignore_lease` of a key that its transaction has deleted | says "key not found". The test does not send this |
| may leave the lease out of a `keys_only` answer | gives it |
| has a refusal's text under `message` in JSON | has it under `error` too, where older clients look |
| gives the latest revision when a watch is cancelled | gives the one that the server's watches have reached |

Its requests go one at a time and no server fails, so it says nothing about concurrency or faults. It sends no requests for progress, and no fragments.

## Under Patroni

Each run has three PostgreSQL nodes in strict synchronous mode, and a client that tries to write at each of them. Patroni is [set up as its page says](../../docs/operate/patroni.md#once-for-the-fleet), with a `loop_wait` of 1 s and no watchdog.
A run fails if two primaries commit, an acknowledged row is missing, or a primary that had no fault is replaced or restarted. `make failover FLAGS=patroni-swap` installs what it needs and runs the first, and `make compat` runs them all.

| run | what happens | Patroni 3.0.2 |
|---|---|---|
| `patroni-swap` | Tenure's leader loses power. 40 s later all three servers are replaced, and the old ones destroyed at once. This is done twice | 1 run of 1 passed; the longest wait for a commit was 85 ms |
| `patroni-sick` | The server that Patroni uses is cut off from its peers, and then the next is frozen, or the other way round. Beside the second, the primary dies | 2 of 2; 43 and 67 ms until the primary died, and then a standby took over |
| `patroni-move` | [The move from etcd](../../docs/operate/patroni.md#for-each-cluster), once for each fault before each step, with and without synchronous replication. It also fails if two nodes are ever out of recovery together | 24 of the 24 moves that have been played with that check. A control without the page's safeguards does get two primaries |

The faults in a move are these: Tenure's leader is restarted; the primary dies, is suspended, or cannot reach Tenure, also during such a restart; its Patroni hangs while the cluster is paused; and the synchronous standby dies, and returns as the primary dies.
Without synchronous replication, a primary that is replaced may lose rows. These runs have not been made with Patroni 4.

## Under faults

`--system etcd --style node-on-tenure` puts the lab's nodes for etcd on Tenure's servers, under the same judge. They use the gRPC clients of etcd's API module, with their own retries, and not package `clientv3`.

```
make drivers
sudo bin/tenure-lab-etcd campaign --seed 2 --for 170s --parallel 2 --cores 4 -- --style node-on-tenure
```

Five random timelines, with 40 faults and 9 reshapes, all passed. A sixth was stopped before its end.

## Beside etcd

```
taskset -c 12-31 bin/etcd-load patroni --system tenure --for 8s --losses 2
taskset -c 12-31 bin/etcd-load flood --system tenure --kinds puts --calls 8
```

Each system has three servers of four cores, and 9,000 of etcd's own Go clients that do what Patroni does: each keeps a lease, writes its keys and watches its cluster's. Patroni itself would speak JSON.
At the peak each writes again as soon as it has seen its last write. etcd is 3.7.5, with its default election timeout of 1 s. The systems took turns, three times.

| | Tenure | etcd |
|---|---|---|
| the usual 1,200 writes a second: p99 | 4.6 to 4.8 ms | 3.7 to 4.7 ms |
| the same: cores of all three servers | 2.5 to 2.8 | 3.3 to 3.7 |
| the leader is frozen for 3 s: longest wait at the other servers, in six losses | 0.10 to 0.11 s | 3.0 to 3.6 s |
| peak: writes a second, each sent to three watchers | 18,017; 19,051; 18,325 | 13,313; 22,098; 23,194 |
| the same: most memory of a server | 0.8 GB | 1.8 to 2.0 GB |
| puts a second from 900 connections, with no watcher | 45,478; 48,441; 47,457 | 35,442; 46,124; 42,334 |
| the same: calls that failed in 5 s | 0 | 125,000 to 256,000 |

etcd does not send a write again that it had passed to the lost leader, so its longest waits end with the freeze or with the client's timeout of 3.3 s. A client of the lost server itself waits for its own timeout under either system.

## A flood

```
sudo verify/compat/flood.sh workloads/bench/etcd-api-flood.yaml 0-23 24-31 --each 4s
```

This runs Harrowgate's steady load, of 4,000 nodes and 120,000 shards, on three servers of four cores. Beside it 900 connections keep 32 calls open each, of eight kinds in turn, and each keeps a lease of 3 s alive.
The host withheld much of the machine's CPU in these runs, more of it in those with the flood. The lab called one of those three void.

| three runs each | with the flood | without |
|---|---|---|
| shard leases lost; changes of leader | 0; 0 | 0; 0 |
| the flood's own leases lost, on connections that stayed open | 0 | |
| renewals' p99 | 131 to 233 ms | 24 to 56 ms |
| longest wait of any node's request | 0.46 to 0.78 s | 0.07 to 0.21 s |
| longest wait of a client of etcd's API that does not flood | 0.5 to 1.4 s | |
| most memory of a server | 1.1 to 1.4 GB | 0.5 GB |

## The misses

- **The aim was twice etcd's writes.** Tenure carries 0.83 times as many with watchers, and 1.12 times without. [The journal](../serving/keyspace.md#twice-etcds-writes-missed) says where the time goes.
- **A flood slows the renewals of shards**, by about four times at the 99th percentile.
- When 300 connections each send a server 1 MiB at once, it runs out of room and closes them. In one run it closed all 900.
