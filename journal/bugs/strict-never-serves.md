# strict-never-serves: once an old disk was caught, the two sound servers never elected

**Fixed.** A voter that has vanished without a trace is still waited for after a power cut, which is shown to be beyond a fix, and takes one command. Found by a reviewer of `e249da6`.

**How it showed.** Three strict servers, all running. The one with an old disk set its data aside before it had confirmed the others, which then waited for it for good.

**The cause.** A spare confirms nobody, and nothing released a server from waiting for a voter that no longer exists.

**The fix.** A restart without a reboot has [its witness](old-disk-votes.md), and waits for nobody. After a reboot, a voter is not waited for if it is known to have lost its data *while it was a voter*: it is then one of the minority
of bad disks, and the others' answers are enough. That is known if the spare at its address has set aside that very id, at no later configuration than ours (or data of this very configuration whose id has rotted), or if the configuration already lists a stand-in that runs there (`Life.lost`).

**When one of three returns empty from a power cut, the other two wait.** That cannot be told from a loss. Let c be down while a is replaced by d. a is emptied, as removed servers are, and runs as a spare. Then d is away, b returns on a disk
from before, and c starts. One voter of three has an old disk, and b and c see exactly what they would after that power cut. If they served, all since the reshape would be lost. `empty_server_may_have_been_removed` plays both histories.
The same goes for one that returns on a disk from before its last repair, which leaves no more trace of the voter than an empty one. The status names that server, and `tenure cluster accept-risk` ends the wait.

**Tests.** The stories `census_after_a_power_cut` and `empty_server_may_have_been_removed`. The simulator used to ask no progress of strict servers that were too few. It now starts the rest or accepts the risk, and requires service in 2 s either way.

**Cost.** That wait. A server's description has the id and the configuration's number of what it has set aside.

**A wrong guess.** That any spare at a voter's address shows the voter to be lost. It is the planted bug `any-spare-is-lost`.
