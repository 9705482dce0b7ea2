# restart-beside-a-sick-leader: a healthy majority that had restarted waited for a sick leader for ever

**Partly fixed.** The leader lost its large packets, and a voter that was needed restarted. No write succeeded again, and the status was green. Renewals went on.

**Cause.** A restarted server may have forgotten what it acknowledged, so it refused every log that ended before that of a server which was present, with no limit in time. The sick leader had the longest, and could pass it to nobody.
The hostile search restarts no sound server, and so missed this.

**Fix.** A server whose process restarts has [a witness](bug-old-disk-votes.md) that its disk is the one that it left, and takes part at once. The test is `TestSoundServersServeAfterARestartBesideASickLeader` in `verify/sim/hostile`.

**What is left.** A server whose machine has rebooted has no witness, and still waits for the sick one's longer log (`lifecycle/census.go`). `TestSoundServersServeAfterARebootBesideASickLeader` shows it.
Mend the leader's link. If it cannot be mended, stop it and see [the runbook](../docs/operate/runbook.md#tenurenoleader).

**What has been tried.** A rough trial gave up on the holder of the longer log after a second of sending in vain, and none of 2,000 clusters then hung. But with an old disk that loses a write, so it is not in the tree.
Where the sick server is dead, or has itself rebooted, its tail cannot be told from one that was acknowledged. A leader that is still in office knows what it has counted, and could answer with that, if it then dropped the envelopes
of the asker's earlier boot. That has not been tried.
