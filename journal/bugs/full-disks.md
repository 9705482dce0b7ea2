# full-disks: one node's puts filled every disk, and no server could start again

**Open if something else fills the disk.** The server then exits, and keeps its data.

**Fixed.** Puts are refused with `QUOTA_EXCEEDED` while no majority has room, and a reserve is kept for leases, deletes and restarts. Found by a reviewer of `e249da6`.

**How it showed.** After 182 MB of puts to disks of 500 MB all three servers stopped. A start must write before it can give anything back, so nothing could be deleted.

**The cause.** Nothing looked at the free space. The log and the memory tables also had the same sizes whatever the disk.

**The fix.**

- Each server measures its *room* twenty times a second, and gossips it (`server/host/space.go`). That is what is free, less a reserve of 512 MiB or a quarter of the disk, and less the size of the state: a server that
  has been away must fetch a snapshot beside the state that it has.
- The leader lets each 100 ms of puts spend an eighth of what a majority has (`leader/room.go`). A simple threshold would be overshot by whatever arrives between two reports. Every way in leads there, relays too.
- After a second with no room it refuses them. The refusal goes in the log, with the put but not its value, and leaves a receipt. A put may be a copy of one that has taken effect, and its caller
  must not be told that it has not. Or an earlier copy may be on its way, and must not find room.
- A server with no room cuts its log and compacts its state, so that deletes make room although nothing else is written.
- The log, the memory tables and the age of garbage scale with a disk of less than 16 GiB (`disk/budget.go`). A log that is too long forces a flush, since overwrites of one key never fill a memory table.

| option | |
|---|---|
| a quota of an eighth of the disk, with a count of the state in the background | It refused Harrowgate's 2 GB on a disk of 8 GiB, and did not notice whatever else uses the disk. It needed all of the above besides |
| refuse at the door of each server | Relayed puts go round it, and a retry is told that a write which took effect did not |
| refuse when any voter has no room | One server's disk would stop all writes |

**The tests** are the story `full_disks_stop_only_puts`, `TestOneNodeCannotFillTheDisks` in `verify/e2e`, and the simulator's cramped runs, in which the room keeps changing. Two bugs are planted against them.
By hand, on disks of 500 MB: 586 MB over one key and 536 MB over eighty were taken, new keys were refused at about 160 MB, and a follower that had missed them loaded a snapshot. At least 162 MB stayed free.

**What it cost.** A new field in the log and one in gossip. The state can have a little under half of a disk; the documents already asked for three times its size. A refused put costs an entry in the log.

**A wrong guess.** I thought that only puts could fill a disk. With puts refused, one node's candidacies with the longest names took a disk from 271 MB free to 87. Once 64 MiB of the reserve have gone, a node that has
4,096 candidacies or leases is now given no new ones, and 234 MB stayed free.

**What is left.** A disk that something else fills still stops its server, and so does one that is much smaller than those of a majority. Pebble rewrites files of values only when a fifth of all values is garbage, so
a few scattered deletes may make no room. Only a shard's holder can delete its metadata.

`TestAServerOutlastsSomethingElseFillingItsDisk` shows the first. Two cures were weighed, and neither was built. A file of ballast, deleted when room runs out, would be taken at once by whatever is filling the disk.
Retrying the write is unsound, since after a failed sync nobody knows what the file holds. To start again from the directory is all that is safe, and a supervisor does that. The process could do it itself, but operators are promised that a full disk stops the server, which says why. The status now [names such a disk](full-disks-are-healthy.md) while it still has its whole reserve.
