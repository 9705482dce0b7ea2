# The replica in parts

## The problem

`Replica` had 148 methods and 55 fields. Its files were short, but they all had one receiver, so any line could reach any state. Its rule for restarts and its rule for
elections were about to grow.

## The options

1. **Types in one package.** Cheap, and the walls hold only by good will. The eleven embedded structs were that, and had no methods.
2. **A package for each part**, with none holding its parent. Chosen. A test fixes their order, so there are no cycles to break with interfaces, but one: `requests` knows the leader only as something that serves a call.

The plan had six parts, and there are nine. `applier` and `latency` came out because the election and the leader both need them, and `effects` because every part does. The parts share one `Env`: the time of the event in hand and the effects so far.
Passing both to every method was purer, and would have put two arguments on nearly every line.

Inside `leader` the five smaller types share a package. They live and die with one term, and walls between them would be all doors.

Terms and indexes stay `uint64`, as the library has them, so that they cross no conversion. Where the two travel together they are an `EntryID` or a `Role`, and are compared by its methods.

## How we know that nothing changed

`tenure-lab sim --runs 10000 --digests` hashes every envelope of every seed. Moving the tree (805f13f) left all 10,000 as they were. For the split, against cdf1e9e, 9,997 were the same. The
other three are seeds that failed on both sides, in a way that was mended next. Their message quotes a protobuf, whose spacing differs between builds on purpose; in the one that we compared line by line, that was the only difference.

The first comparison differed in 268 of 300 seeds, because a server with no log had begun to gossip a sync time. No test had noticed.

## What it cost

62 planted bugs named lines that had moved, and were planted again by hand.
