# Versions

One number gated peers, directories and backups, and had to match exactly. A command that a server did not know fell through a `switch`. So the first change
of format would have meant stopping the cluster, and a change that somebody forgot to number would have let two servers' states part in silence.

## Who throws the switch

| option | for | against |
|---|---|---|
| the leader, as soon as every member has the new build | nothing to forget | the way back closes at the last restart. That is usually the first time that the new build leads, so it has been tried least just when it becomes permanent |
| the leader, after a wait | the same, with a trial | no wait suits everybody, and an irreversible step happens when nobody is watching |
| an operator | they choose how long the trial is, and take a backup first | it can be forgotten |

An operator does. Forgetting costs only the new features, an alert says so after a day, and the build after next refuses the directory and says why.

## Where the version lives

My first sketch had a command of its own and a field in the state's head. Each of four other things then needed its own copy: a spare's invitation, the saved identity, gossip and
the nodes' view. All four already carry the configuration, so the version went there, and the switch became a step like those of a reshape.

That also closed a race that I had meant to handle by hand. A step names the configuration that it was made for, so nobody can join between the leader's look at the members and the entry. Learners
need no rule: there are none without a change in flight, and the switch is refused during one.

One race remains, and is harmless. A server can go back to the old build after the leader has last heard from it. It then stops at the step, or sooner at the gossip. If a majority did so the cluster
would stop until they were started with the new build. Asking every member to promise first would need a promise on disk, and a way to take it back.

## Finding what is not understood

A `default:` in the switch finds an unknown command, and not an unknown field of a known one, which is the likelier change. Generated code keeps such fields out of sight. For an entry of 100 puts:

| way | time | allocations |
|---|---|---|
| decoding it, for comparison | 41 µs | 908 |
| walking the decoded message by reflection | 92 µs | 612 |
| reading the bytes against tables made from the descriptors | 16 µs | 0 |

These are single runs of `BenchmarkNeeds`. The tables won, and could also say which version each field came in. So one line gates a new call, and a leader checks its own entries before it proposes them.

Stopping at an unknown field makes a new hazard: a caller who got one into the log would stop every server. Hosts drop unknown fields, but not unknown enum values, so the leader checks each call too.

**A wrong step.** I put the check in the one function that decodes entries. The code that decides whether data which was set aside may be deleted uses that too, and takes an entry that does not decode for one with no
proposal in it. A test of damaged logs failed, with data deleted that should have been kept. That code needs only the proposer, and now reads only that.

## Two builds that really differ

| option | against |
|---|---|
| the last release, from git | a checkout may have no history, and there is no release yet |
| one build, with a flag that pretends | it tests the gate and not the formats. The simulator does this much |
| a feature behind a build tag | it leaves hooks in the product for a feature that nobody wants |
| a patch, applied by `go build -overlay` | it can fall behind the code that it edits |

The patch won. The planted bugs already worked that way, and a test that takes no build says at once when it has fallen behind. It compresses the log's entries and puts a checksum in each record of metadata. The
end-to-end test looks in the files to see that both changed at the switch, and that the log had not before.

It cannot add a field to a `.proto` file, since that would need the code generator. So the refusal of a new *call* before the switch is tested in parts, and not between two programs.

## At Harrowgate's size

`rolling-upgrade.yaml` makes nine restarts, forward, back and forward again, then the switch, a replacement that loads the 2 GB state, and a crash of the leader. The servers and the fleet shared ten cores of a busy
machine, so the waits say more of that than of upgrades.

| seed | verdict | leases lost | longest wait | longest unled | the switch took |
|---|---|---|---|---|---|
| 1 | pass | 0 | 0.86 s | 0.85 s | 0.2 s |
