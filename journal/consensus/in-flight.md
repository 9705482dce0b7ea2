# A forgotten promise that is still in somebody's hand

The fence has given way to a census, and the two rounds are now of the same voters: see [two-old-disks](../bugs/two-old-disks.md).

## The problem

[Recovery](recovery.md) rests on one sentence: whatever a server helped to decide, a majority decided with it, so servers that meet every majority can remind it.
That says nothing of a promise that has decided nothing *yet*. A reviewer's story showed it with five strict servers and one rolled-back disk:

1. s3 votes for s2 in term 3. Nobody else has heard of that term, and s2 is frozen with the vote in hand.
2. s3 is rolled back. s1, s4 and s5 truly tell it that the term is 2, and it acknowledges a write there.
3. s2 thaws and gets the vote of s4. With the forgotten one it has a majority, and it overwrites the write.

We then looked for the same thing with the roles swapped, and it failed at the first try. A frozen *leader* has s3's acknowledgement in hand. s3 forgets the entry and helps to elect a server that
lacks it. The leader thaws, gives the entry to s4, which is still in its term, and tells its caller that the write is done.

The missing rule: *a majority that is gathered over time may never have existed at any one time*. Michael, Ports, Sharma and Szekeres found the same hole in Viewstamped Replication's recovery.

## The options

| | why not |
|---|---|
| crash vectors, as in that paper: each answer says which restarts its sender knows of, and the collector drops older answers | it cures both. But the library cannot take back a vote or lower a follower's match, and every restart would have to be ordered, and remembered through other restarts |
| let votes go stale, and have a restarted server wait for longer than that | it puts clocks under the safety of the log, slows every restart, and a slow disk's vote takes seconds |
| learn of the term from those who gave pre-votes | they keep no record, a transfer has no pre-vote, and an old pre-vote would depose a leader at the next restart |
| a restarted server neither votes nor acknowledges until a leader has taken it back | then nobody comes back from a power cut |
| **make a vote binding only once a majority has stored its term, and have a strict server bind only behind a fence** | chosen, and the only one built |

**Votes** (`consensus/binding.go`). A first round of votes counts for nothing, and shows who has stored the term. When a majority has, the candidate asks again. So if a vote that counts is forgotten,
the term was already on disks that meet every majority, and the restarted server is told of it. With three voters the candidate and the voter are that majority, and there is one round as before.
With more it costs a round trip and no sync. It keeps no state on disk, and it holds in both modes, since the candidate cannot know which mode a voter is in.

**Acknowledgements** (`Life.cleared`). A second round for every write would be too dear, so this is on the restarted server's side. A strict one gives a binding vote only if every other voter has shown it a log that is no longer,
or if servers that meet every majority have stored the candidate's term. Those can take nothing more from the old leader. The first round is what moves them into that term.
With three voters the rule is what it was. With five, the other three must now be there during the election, and not merely have been heard once.

The default mode keeps that second hole. To the three who elect, it looks just like an honest majority whose other two servers are away, and such a majority must serve.
It is the case that [the guarantees](../../docs/guarantees.md) already leave out: the frozen leader was the only other holder, and was away.

## A wrong turn

At first the candidate noted only the votes of the first round. In a joint configuration some votes are binding from the start and others are not, and the second round then never began. The simulator
found that in its first 600 seeds.

## Why the simulator had not found it

It never froze the one server that had a promise in hand. And once it had excused a rollback, it dropped whatever was broken afterwards, even for another reason. The excuse itself was too easy
to get: a holder counted as away if it could not be elected, and the write that was wrongly acknowledged was enough to make it so.

- **Presence is judged as of the restart.** Whether a holder could be elected goes by the logs of that moment, a term that has once been told counts for good, and an act is judged the first time that it is done.
- **An excuse covers what it explains.** A vote excuses a second or an incomplete leader of that term. Following an old leader excuses what that one commits or answers. Nothing else is excused.
- **Leader completeness is checked directly**, so that the harm has a name and a term before it turns into a panic or a wrong answer.
- **A tenth of the seeds are played again** with larger clusters and little but rollbacks, half of them aimed at a promise in flight (`sim/forgetful.go`).

| runs of that kind | disks rolled back | failed | harmed, and excused |
|---|--:|--:|--:|
| 500, if first votes count | 966 | 10 | 10 |
| 500, with no fence | 945 | 4 | 7 |
| 2,500, with both rules | 4,854 | 0 | 23 |

The narrower excuse showed no further fault in the servers. Its first version failed three runs in 1,000, all of one kind: the old leader committed its entry at an index that the new one
had already filled. An excused vote explains that too.

## What remains

Two rolled-back disks, as before. And a rollback that is repeated between the two rounds has only been argued: the first round's other voters still meet every majority.
