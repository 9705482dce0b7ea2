# Old rules live in one place, for replay only

## The problem

A batch in the log names the rules under which it was logged, and every server must apply it by those, or two servers could grant one
shard twice. There are nine sets: 0 (format 5), 1 (format 6), 2 (format 7), 3 to 6 (format 8), 7 (version 9) and 8 (today's).

Each change of a rule had left an `if` in the function that it changed. A grep found 58 such lines, and about a dozen more
asked `OfFormat5` or `Date`. Whoever read `Move`, `register` or `LeaseEnding` had to work out which half of each condition was today's.

## The options

| option | what it costs | verdict |
|---|---|---|
| Delete the old rules, and have an upgrade trim the log | Breaks the promise that stored data opens in every later release, and the rolling upgrade from version 9 | no |
| Name each difference, and leave the conditions where they are | The reader still meets about 70 of them | no: only a renaming |
| Freeze a whole copy of the table for each format | About 6,000 lines a copy, and a handover of state between copies in the middle of a log | no |
| An interface of hooks that today's code calls | A hook for each difference, which hides that the default does nothing | no |
| Send an old command to a stand-in, which calls today's code where the two agree | About 550 lines more, and a few short copies | **chosen** |

## The choice

`former/rules.go` has one table of the 23 differences, each with the first rules that lack it. `registry.Apply` hands a command of
former rules to `registry/former.go`. A stand-in there, or in the `former.go` of `orders`, `candidacy` or `embargo`, does one of three things:

- it answers the cases that differed, and otherwise calls today's function (`Pause`, `Resume`, `acquire`);
- it calls today's function, and takes back what the old rule did not record (`Drain`, `AcceptLoss`, a drained holder's leaving);
- it is a copy, where the difference lay in the middle of a loop (`Retire`, `evict`).

Thirteen functions of today's core are seams, and `verify/lint/former_test.go` lists them. Four serve a leader at version 9, which must write what that
version can read. Five are too deep to be wrapped from above: `KeepAll`, `NoteDone`, `editRecord`, `grant` and `ban`. The others are
`Apply`, `NewTable`, and one each in `keyspace` and `lineage`. The same test refuses any comparison of rules in another file.

Five checks in the server and the command line ask whether the cluster has been upgraded. They are not replay, so they stay, and ask `former.InForceAt`.

**What this does not give.** A stand-in that calls today's code changes when that code does. The recorded logs still have to catch it.

**No branch could be deleted.** The guess was that rules 3, 4 and 5 were dead, since the last build of format 8 logs by 6. But earlier builds
of that format logged by them, in directories that carry the same format number. They cost three rows. One condition did go: the
acceptance of a shard's loss came with version 10, and so never needed format 5's missing date.

## How it was checked

The recorded logs are only of versions 8 and 9, and so say little of rules 0 to 5. Two throwaway tests compared the builds before and after:

- The 80 recorded logs were replayed under each of the nine sets of rules, and under two sequences that rise through them. All 94,116 outcomes were the same.
- The random commands of `state/agree_test.go`, with those of format 9 added, were applied under the same eleven schedules, for 1,100 seeds. Commands that
  the rules' format lacked were left out where they would differ: a zone's drain in format 5, a withdrawal from everything in formats 5 and 6, and
  all that came with version 10. After each of 518,808 commands the answer and every stored byte were the same.

The digests of 200 simulator runs were the same too.

A hunt for the planted bugs in these files then missed `known-position-not-stored`. That bug drops a field of format 9, and its test ran only under
today's rules, which never store the field. The test now runs at both versions, and finds it.
