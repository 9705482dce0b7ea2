# old-pauses-keep-a-leader: a follower's past pauses keep a failed leader in office

**Open.** Found by a tester who had not written the code. It costs time, and no data.

**How it shows.** A follower is paused 12 times for 2 s, and all is then well for 3 s. The leader's disk hangs, and no write succeeds for 16 s. If all three servers had pauses of 7 s and the leader is then lost, nothing is served for 10.5 s,
and a lease with the default ttl lapses.

**Cause.** Pauses that recur are taken for a CPU quota, and are believed for ten times their length after the last (`pauses.shortest`). A leader is allowed eight of them for a commit, and one and a half for a silence.

**No cure has been tried.** A server could forget its pauses once it has run without one for a few times as long as it ever ran between them. That bears on every election under a quota, and needs the hostile search at full length.

**Test.** `TestPausesThatHaveEndedKeepNoLeaderWithAHungDisk` in `verify/sim/hostile` is expected to fail.
