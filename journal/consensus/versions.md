# Versions

One number gated peers and directories, and had to match exactly. So each change of format meant restarting all servers together, and a rolling upgrade from `e249da6` made every lease lapse.
A field that somebody forgot to number would have let two servers' states part in silence.

The design is that of `4ef5ed0`: the version is in the configuration, an operator raises it by a step like those of a reshape, and a server stops at what it does not understand.
A leader that raised it unasked would close the way back just when the new build first leads. What follows is what has changed since that commit.

## What the check costs

The least is nothing, since all servers nearly always run one build. For an entry of 100 puts, in three runs on a shared machine:

| way | µs |
|---|---|
| decoding it with generated code, for comparison | 78 to 102 |
| walking the decoded message by reflection | 185 to 209 |
| reading the bytes against tables made from the descriptors | 20 to 24 |

`4ef5ed0` read every command in the last way, twice at the leader and once at each server. Now a batch carries six bytes with a hash of its proposer's tables, and only a server whose own differ reads it.
A version's number in the batch would have missed a field that was added without one. The leader checks its own entries only while the cluster is behind its build. The gain was not measured end to end.

**A wrong guess.** I exempted nodes' calls from the gate, believing that none has an enum. A release has one, and nothing validates it. An unknown value would have entered the log unseen, and stopped
the first other build to replay it. A test now holds the exemption to the descriptors.

## Where the gate stands

It stood at the leader, which pays for every call, and which with an old build does not know what a new follower has relayed. It now stands where a call comes in.
The price is that a server which has yet to hear of the switch refuses a new call.

## A changed meaning

A batch names its rules, and a leader now names those of the cluster's version. That covers a change which its author knows of. For the rest, forty simulated logs are recorded with what each entry did, and every build must
replay them alike. They take 99 KB and 0.1 s. They find only what they reach: the outcomes leave out etcd's keys and all candidacies, except where those change a revision, a refusal or a grant.

## Two builds that really differ

An overlay could not add a field, so `4ef5ed0` never saw one program refuse another's new call. `verify/next/build` edits a copy of the tree and runs the generator, in about 16 s. Its program has a new field in a put, new rules and a new layout of records.

**A wrong step.** At first a program marked a directory with its own oldest version as it opened it. The build after next would then have refused the cluster, and left a directory that the right build refuses too. The mark now follows only the cluster.

## Under the main job's load

One run each, on 32 cores whose host withheld about three of them:

| workload | verdict | leases lost | longest wait | longest unled |
|---|---|--:|--:|--:|
| `fleet/rolling-upgrade.yaml`: nine restarts in 36 s, the switch, a swap and a crash | pass | 0 | 0.15 s | 0.33 s |
| `fleet/all-restart.yaml`: from `6f57596e`, with that build's nodes and judge | pass | 0 | 0.14 s outside the 7 s excused | 2.0 s |

In the second, stopping and starting took 2.0 s together, and 385,795 final reads were right. A rolling upgrade with a tenth of the state, on 16 cores of a shared machine, lost no lease either, but was void because the lab fell behind.
