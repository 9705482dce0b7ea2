# One snapshot at any rate of writes

All figures are single runs on a VM that much other work shared.

## The problem

Servers kept at most 2 GiB of log for one that was behind. At 120 MB of writes a second that is 17 s, and a snapshot of 3.9 GB took 25 s. The newcomer installed it, found the log gone,
and fetched another, for ever. No replacement could end once state × rate of writes passed 2 GiB × rate of download.

## The options

What is written during a download must be on some disk until the snapshot has come, and none of it can be applied sooner.

- **The newcomer spools the log while it downloads.** This was the plan. It spares the voters' disks, but the newcomer's is the same size as theirs. It needs a second stream, a second log
  with its own recovery, and a replay that chases the spool. The voters would still have to keep the log through the install, so the old rule would stay beside it. Not built, so its time was not measured.
- **Keep as much log as the state takes.** That is enough for any server that downloads faster than the cluster writes. It fails when `--snapshot-rate` is set low. Not built.
- **Keep the log while the disk has room.** A server that is alive and stuck would then fill every disk, and replay a hundred gigabytes where a snapshot takes seconds. Not built.
- **Keep what is written during a download, and give a server up only for ground that it loses at other times.** Chosen. It is `hosting.Patience`, and it replaces the fixed limit and the special case for a full disk.

The log may have at most half of the disk's room, so puts keep the other half. The price is on the voters: each holds the backlog, where a spool would have one copy, and the leader sends it afterwards.
With less room than twice the backlog, the log still outruns the download.

## The speed of a download

The disk writes and syncs 1.2 GB/s with `dd`, and `cp` with `sync` copied a checkpoint of 2.3 GB in 3.9 s. The default limit is 524 MB/s, to spare the link.

| `BenchmarkTransfer`, both ends on two cores | at the default limit, s | with none, s | CPU to verify, s for both |
|---|---|---|---|
| before | 6.4 | 4.9 | 3.5 |
| after | 5.2 | 5.4 | 2.9 |

Two things changed. The limiter saved up only 1 MB, so the time of each file's sync was lost; it now saves a tenth of a second, which is the gain in the first column.
The source verified each file in reads of 4 KB, and now reads 256 KB. That is the last column. The guess was that it would halve, but most of it is the copying. With no limit the run was slower, which is within the noise of two full cores.

`workloads/large-state.yaml`, cut down to 2.5 GB, 45,000 writes a second, 500 nodes and servers of three cores, with the leader lost during the download:

| | download, s | the whole replacement, s | longest wait, ms | memory, MB |
|---|---|---|---|---|
| before | 9.0 | 15.3 | 229 | 672 |
| after | 7.0, 6.2 | 12.4, 11.0 | 411, 372 | 666, 630 |

Two seconds of each are the newcomer's probation. These runs are too short for the old limit to bite; tests with a small one show that one snapshot is enough, in the simulator and with real servers.
