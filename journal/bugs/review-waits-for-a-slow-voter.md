# review-waits-for-a-slow-voter: a server with a failing disk takes minutes to replace

**Open.** Found by a model tester. It came with [the cure of newcomer-outvotes-the-sound-server](newcomer-outvotes-the-sound-server.md), whose bug was worse.

**How it shows.** A voter's syncs take 0.7 s. With 420 MB of state and a steady trickle of writes, `cluster replace` took 30 s, where `699a9561` took 4 s. That is about a minute for each GB. Meanwhile the command says only that the newcomer is catching up, and is 0 s behind. The cluster serves throughout.

A sound voter's replacement is slower too. With 300 MB and 2,500 writes a second, on servers of one core, it took 17 and 22 s in two runs, against 5 s in one of `699a9561`. Nearly idle servers need about 0.14 s for each slice. So the main job's 2 GB may miss its limit of 60 s. That has not been run.

**Cause.** Before a working voter gives way, the leader has the whole state compared, 8 MiB at a time, and the digests come back only with the next gossip. It waits half a second for each server's digest. The slow voter is late for every slice, so the wait is paid each time and that voter is still not heard.

**What would cure it.** The leader could order the next slice at once, and keep several slices' digests, so that late ones still count. To stop waiting for a server after one miss is simpler, but would drop a sound witness that was late once. Neither was tried.

**Test.** `TestAVoterWithAFailingDiskIsReplacedAsSoonAsASoundOne` in `verify/sim/world` is expected to fail.
