# Runs on many machines that anybody can repeat

## The problem

The first 44 runs on real machines were driven by scripts that were not kept. The scripts started the servers, made the faults, and wrote a diary and a file of
clock offsets for the judge. Nobody could repeat a run from the repository, and one (run 32) was spoiled because its script missed a change.

## The options

| | |
|---|---|
| keep the scripts | they belong to one way of reaching machines, and say again what the workload says |
| one conductor, and an agent on each machine that obeys it | the simplest to make exact. But it is a root shell on every machine of the test, and its orders cross the network that is being loaded |
| a fixed time and a named server for every event | needs no agreement, and cannot aim at the leader or at a joint configuration, which is where the bugs were |
| **every host plays the whole timeline, and acts only on its own server** | chosen |

Only the last was built. It uses the same conductor as a run on one machine. A host follows the condition of the other servers without touching them, as a part of the
fleet already did for other parts' nodes, and learns the leader and the configuration by asking the servers.

## What had to be settled

**Hosts can disagree**, and without talking they cannot be sure not to. So each records when it fired each event, and on whom, and the judge fails a run in which they differ.

**The leader's successor.** After a crash a new leader can be elected within milliseconds. A host that fires a little late would kill that one too. So `leader` means the
one known 250 ms before.

**Who asks for a change.** Asking twice is harmless, so every host could ask. But a request that was retried late, after the next change, would undo that one. The first
host asks, and the others wait to see the configuration.

**The joint phase** is read from the leader's log on one machine. Here only the leader's host could do that, and it might freeze its server before any other saw the
entry. All go by the applied configuration instead. The moment between appending and committing is left to the simulator and to runs on one machine.

**The firewall** is the machine's own, where on one machine the lab has a namespace. Its rules match only the servers' ports, and let the hosts' labs through. They also
drop on the way out, since the nodes' machines have none.

## What it cannot do

It cannot cut some of the nodes, which share their machine's address, and refuses such a workload. A loss of power keeps unsynced writes. For those, the diary remains.

## What was run

So far only rehearsals: each story of `workloads/machines` once, shrunk to 60 nodes and 1,200 shards, with a network namespace for each machine and four cores for all of them.
In none did the hosts disagree.

| story | hosts, parts | longest wait | verdict |
|---|---|---|---|
| `main-job` | 4, 2 | 122 ms | pass |
| `power-and-network` | 3, 3 | 306 ms | pass |
| `new-cluster`, with TLS | 9, 4 | 130 ms | pass |
| `three-five-seven`, with TLS | 10, 2 | 1,901 ms | pass, with little to spare |
| `slow-servers` | 3, 1 | endless | failed as it does on one machine: the servers of that day elected no leader under a quota |
