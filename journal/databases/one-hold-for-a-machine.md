# One `hold` for a machine

## The problem

`hold` was written for one database, and did everything again for each shard. It ran a watchdog process for each lease, and the demote hook twice a second on each standby. With 300 shards it was reported to take
6 cores and 2.3 GB at rest. With 90 shards on one core its own hooks were late for want of the CPU, and it stopped healthy databases 29 and 42 times in 40 s.

It also gave two wrong answers. A check had a fixed 2 s, so a primary whose check succeeded in 2.3 s was replaced by a standby that was behind. A holder whose database had died with its volume
ran a failing stop hook for ever, kept its lease, and counted as leading.

## What was chosen

**One watchdog process, with a watch for each lease.** The watch is the old watchdog's code on a goroutine, and is handed its three descriptors over a socket. So every rule and planted bug stayed as it was. Three things had relied on a process for each lease.

| what the process gave | what replaces it |
|---|---|
| A watchdog that was slow to be dismissed was killed. That would now kill every leader, through the fuses | The watch ends itself, and leaves its hook as a stray. The process is killed only after 5 s of silence |
| The next `hold` found an earlier watchdog by its command line, and took its every stirring for a demotion | A watch takes a post, so an old watchdog that is busy with one shard bars only that one |
| To close the fuse's pipe killed the database | Another shard's hook has copies of the pipe until it execs, so the watch writes to the pipe too |

One gap is new. If the watchdog is killed while such a hook is frozen between its fork and its exec, the kernel kills nothing until that ends. That was reasoned, and not seen. It has [since been closed](../bugs/pids-miss-the-database.md).
The other price is that a watchdog's death now ends every reign of the node.

**Hooks queue, and keep their place only while they want the CPU.** A plain semaphore would let a few hooks that hang shut out the rest. A place that lasts a fixed time is too long for hooks that wait for a
disk, and too short for those that start an interpreter. Neither was built. `hold` looks every 10 ms whether any thread under the hook can run.

**A standby that has not led is not polled.** Its demote hook is run beside each reading instead, so a node whose hook fails still wins no lease. Its restarts are seen through a pidfd, which costs nothing meanwhile.
Former leaders share ten demotions a second.

**A slow check is joined by another.** Three late checks of 10 s in a row would leave a hung primary for 31 s, where it was 7.7. To give up at one late check would fail over for one lost connection.
So another begins after a third of `--check-time`, and the shard is given up when one is late and none has passed since it began.

**A restart is the end of the oldest process that `--pids` names.** To count the end of any would be safer against a supervisor that is named too. But a standby's receiver ends exactly when its primary dies,
and every failover would then wait for the whole quorum.

## Figures

One run each, on four cores of a busy machine, with 300 shards whose hooks are `true` and `echo`. The cores are those of `hold`, its watchdogs and their hooks. Memory is the proportional set size.

| 300 shards | build | cores | memory | outcome |
|---|---|---|---|---|
| all to be led | f716d47a | 3.6 | not at rest | in about 45 s it had made 69 promotions, stepped down 71 times and run the stop hook 215 times |
| all to be led | now | 0.12 | 69 MB, or 108 resident | all were led after 8.6 s, with no stop |
| all standbys | f716d47a | 3.0 | 45 MB | |
| all standbys | now | 0.003 | 23 MB, or 43 resident | |

With `--pids`, 300 leaders run 600 hooks a second. Those took 0.87 cores, and starting them and reading /proc took `hold` another 0.57.

The last two rows show what leaving standbys alone gains. The first two mix the shared watchdog with the queue, which were not measured apart.

## Wrong guesses

- We took the polling of standbys for waste alone. It also undid a promotion by hand, which the PostgreSQL example promises and tests. So `--watch-standbys` keeps it for those who need it.
- We read every new leader's position, to check its epoch. The example's hook fails at that moment, and logged an error at each promotion. A leader that gave a bare number is no longer read.
- Once the cluster refused a second process the node's name, a `hold` that was started twice still demoted the first one's primary before it asked. It now waits for the post, or for the name.

## Left undone

The keeper is still sequential code on goroutines, and not a state machine that the simulator can run. The package has grown from 3,200 lines to 4,200, and over half of it deals with the kernel, which no such machine would shorten.
Each promotion starts two processes, at about 50 ms of a core each, so 300 at once take 9 s on four cores.
