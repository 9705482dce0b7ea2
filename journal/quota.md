# The quota

One node's puts filled all three disks. The servers stopped together, and could not start again, because a start must write before it can give anything back.

## What to count

| option | for | against |
|---|---|---|
| the bytes on disk, as etcd does | it is what runs out | overwrites and deletes raise it until a compaction, so an operator who deletes sees nothing happen, and each server has a different figure |
| an exact total in the state | the same everywhere, at every entry | each put must look up what it overwrites |
| a count in the background, and a bound between counts | it follows every way of deleting, and any record that is added later | close to the quota a put must wait for a count |

I set out to build the exact total, and measured the lookup first. The store had 7.8 million values of 256 bytes, and was overwritten with a Zipf skew. Each figure is the range of two passes.

| | for each put |
|---|---|
| the write alone | 0.9 µs |
| with a `Get` before it | 10 to 13 µs |
| with a seek that reads only the old value's length | 10 µs |
| those seeks alone, sorted, once for each buffer of 12,500 | 5 to 5.5 µs |

I had guessed that reading only the length would be much cheaper than a `Get`. It is not, so the cost is in finding the key. At Harrowgate's rate that is a fifth of a core on every server, on the one goroutine that writes the state,
and a ceiling near the present knee. A scan of all the lengths took 0.87 s. Once in a hundred times as long, that is a hundredth of a core. It also finds the largest shards for nothing, which is what an operator wants to know next.

So a put is accepted on the bound, refused only on a count, and otherwise waits. Overwrites are never refused below the quota, and the state does not pass it by more than one value and what leases add.

The rest after a count was at first a multiple of that count's own time. A disk that stalled for 20 s during one then put the next off for 80 s, in which a leader near its quota took no put. The rest now goes by the quicker of the last two.

One run of the lab held a state of about 350 MB under a quota of 352 MB, with 5,000 overwrites a second, on three cores in all. It passed: no lease was lost, and the longest wait of any call was 0.27 s.
The same has not been tried at Harrowgate's size, where a count is several times slower.

## Who decides

Servers' counts, flags and disks all differ, so only the leader decides, by the least quota that the voters gossip. The obvious next step is to refuse at the door, and it is wrong. A put may be a retry of one that has
taken effect, and its caller would be told that it had not. Or an earlier copy may still be on its way, and find room. So a refused put goes in the log, marked and without its value. It is answered from its receipt if it has one, and leaves
one otherwise. Every server applies the same verdict, and no alarm has to be raised or cleared.

## The rest of the disk

The quota alone does not keep a disk from filling.

- **The log** kept 256 MiB whatever the disk, and its write-ahead files could take 160 MiB more. All of these now scale with the disk.
- **Overwrites of one key** never fill a memory table, so the state was flushed only every ten seconds, and the log cannot be cut beyond that. A log that is over its limit now forces a flush.
- **Something else** may use the disk. So servers gossip their free space, and the leader lets each 100 ms spend an eighth of what a majority has beyond its reserve. A simple threshold would be overshot by whatever arrives between two reports.
  It goes by a majority because one full disk is a minority's fault, and should not stop everybody's writes.
- **Overwritten values** stayed in their files for 30 s, which at a flood's rate is many small disks. I first scaled that time with the memory tables, and a test that overwrote half of the quota looked fine. When it overwrote
  most of the quota at random, 46 of 64 MiB and 91 of 128 were in use. The garbage is the rate times the age, so the age is now the time that a flood needs to write one quota.

`TestOneNodeCannotFillSmallDisks` runs three servers on small file systems, with the default quota. This is the most that any of them used, in MiB, sampled every 5 ms. There was one run at each size, on a crowded machine where
puts came at 10 to 30 MB a second.

| | tmpfs of 64 MiB | tmpfs of 128 MiB |
|---|---|---|
| twice the disk, in 1 MiB overwrites of one key | 16 | 26 |
| then the disk's size, in overwrites of most of the quota | 25 | 45 |
| then a follower misses half as much again, and loads a snapshot beside its state | 29 | 54 |
| then new keys, up to the quota | 28 | 56 |
| then serving a newcomer, and a restart of all | 27 | 52 |

One node could not be made to write much faster than that. In one trial by hand, twelve nodes overwrote two thirds of the quota at 98 MB a second, on disks of 256 MiB. None was refused, and the most in use was 152 MiB.
No faster flood has been tried, nor a checkpoint that is held while everything is overwritten. That is what the rest of the disk is for.

## Starting on a full disk

A file of ballast is deleted at each start. I thought of giving it up as soon as the disk was short, but whatever is filling the disk would take that too, and it is the start that needs it.

The test of this found a panic. If the disk fills as Pebble finishes a file of values, Pebble aborts a file that it has already closed, and the operator is told of a nil pointer. The server now stops at the first `ENOSPC`,
before Pebble hears of it.
