# Carrying a snapshot

## The problem

A newcomer needs 2 to 8 GB from a follower, while the cluster's log grows by 7 MB a second and is kept for it only up to a limit. The
transfer must survive a break, and must not slow the syncs of a log on the same disk.

## The design

The files of a Pebble checkpoint travel as they are. Sending keys instead would have cost a scan (15 s for 2 GB) and a load (10 s);
see [store.md](store.md).

The files go end to end, so progress is one number. A damaged chunk, a broken connection and a restart all have one cure: ask again
from that number. There are no acknowledgements and no requests for single chunks. A file takes its name only once it is synced, so a
restart keeps whole files and needs no record of its own. Another source has other files, so turning to one starts again; that is why a
source that has something to resume is given 2 s, and one that is simply gone is given none.

The fetcher sets the pace by how fast it reads, and has the kernel write back every 512 KB.

The first version trusted the checksum on each chunk. But that is computed from whatever the source reads. A block that had rotted there
would reach all three newcomers of a full swap, and the good copies would then be switched off. Checking at the receiver would refuse
the same snapshot for ever. So the source checks each file against Pebble's own checksums, one file ahead of sending, and condemns
itself if one fails.

## Choosing a source

A follower's link is shared by all who fetch from it. At first each newcomer took the first follower that it heard, and on real machines all three
took the same one ([scale](../runs/machines-runs-30-44.md)). Waiting to hear them all, and then choosing by a hash of the ids, still puts three newcomers on one of two
followers a quarter of the time. Now equally good sources are dealt out in turn, by each newcomer's place in the configuration, which needs no message.
The leader could assign them instead, but the newcomer must be able to choose again when its source dies. A follower in the newcomer's own zone still comes first,
however many take it. The gain was not measured.

## The numbers

`BenchmarkTransfer`: a checkpoint of 2.2 GiB, already in the page cache, over loopback in plain text, with small syncs timed on the
same disk. Two runs each, on a VM that other work had badly overloaded.

| | seconds | sync p99, ms | longest sync, ms |
|---|---|---|---|
| `cp` and `sync` | 2.6, 3.1 | 5.4, 6.8 | 6, 14 |
| no limit | 3.2, 3.4 | 2.7, 3.4 | 11, 14 |
| 600 MiB/s | 4.4, 4.5 | 3.4, 3.6 | 26, 6 |
| 300 MiB/s, the default at the time (now 500) | 7.6, 7.6 | 3.2, 2.5 | 10, 7 |

The default is 2.6 times `cp`. The guess was that the rate would decide what a sync suffers, since a trial before the design
had seen a p99 of 305 ms. On this disk it made no difference that these runs can show, and even `cp` did little harm. The limit
stays for slower disks and for the network, neither of which was measured.
