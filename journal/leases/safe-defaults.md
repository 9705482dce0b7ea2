# What only the program can know

A review copied the node from our README, gave it a demotion of one second, and cut it off. Its successor was promoted 0.8 s before it had finished. The
same review put `tenure` on the `PATH` of a program whose work was done by a child under `sudo`, killed the program, and had two leaders for nearly 4 s.

The leases were right both times. Each fault was a default that made a claim on the program's behalf: that it stops in no time, and that its work dies with
it. The rule that was missing is that **the package assumes nothing that only the program can know**. It asks, or it takes the answer that is safe for all.

## The margin

| option | why not |
|---|---|
| correct the README | the next snippet is written by somebody else |
| a default, such as a fifth of the ttl | it is safe for the demotion in the review, and silently wrong for one of 3 s. Nobody would have been made to think |
| an argument of `Join` | the compiler would ask, but `0` answers it, and reads as "the default" |
| **`Join` refuses zero, and `NoMargin` says that there is nothing to stop** | chosen |

`NoMargin` is one nanosecond, so the arithmetic of leases has no case for it. With a margin of 2 s, the review's successor is promoted 1.2 s after the demotion has ended, in two runs of two.

A stated margin can still be wrong, and nothing used to say so. Now an `OnLease` that has neither returned nor released when its time is up is logged as an error, and
`OnOverrun` is called. `client.Die` kills the process. We did not make that the default, since under `tenure hold`, or wherever another process does the work, it
would kill the only one that is trying to demote. From the deadline to the next grant there is 2% of the ttl, so the log gets 2.5 ms and is then left behind: a blocked log
had [already once](../databases/two-primaries-under-hold.md) kept a database from being stopped.

## The coroner

[proof-of-death](proof-of-death.md) argued that a protection which has to be asked for is missing where it is needed. That is true of protections, and the coroner is not one. It is
a gain in speed that rests on an assumption. We had trusted an inherited pipe to make the assumption true of every child, and `sudo` and Python both close it.

So a program says `Work: client.DiesWithProcess`, and then `Join` returns only when a coroner has reported that it is ready. That comes before registering, so a process that cannot have one does not
supersede one that works.

| what the coroner is | why not |
|---|---|
| `tenure`, from the `PATH` | one more thing to install, in a version that may differ. It is still there as `Coroner.Program` |
| the program, which calls us first thing in `main` | a program that forgets the call starts a second copy of its database |
| **the program, diverted in the client's `init`** | chosen |

We had turned that down because "its `init` functions would run". Fewer do than we thought. Go initializes a package before any that imports it, so neither `main` nor
the program's own layers above the client run. Unrelated packages' may, as they do for `--help`. A Go library inside a C program would run the C `main`, so the build mode is checked first. For a program that imports
little but the client, a coroner was ready in 5 to 11 ms and had 1.5 MB of its own, in 11 starts on a busy VM.

Two smaller faults went with it. `Drop` left the killing of the coroner to a goroutine, which an exit could overtake; it now waits, and none of 20 such exits released anything. And an `exec`
kept the old coroner as a child that nobody knew of. We thought of having a coroner leave when its input closes, but that would leave a zombie instead. So the new image finds its own lifeline
among its descriptors, and ends the children that are coroners. After five execs there is one.

## The guard

Two `Guard`s on one file each kept their own highest token, as when storage restarts while the old process drains.

| option | why not |
|---|---|
| share the file, and read it under a lock for each write | several system calls for each write, and `flock` is not fair to the one that wants to raise. Not built |
| **one Guard for a file: the same one within a process, and a refusal to any other** | chosen. A write costs what it did |

## A lease that nobody was given

Looking for what else relied on a forgotten lease running out, we found two in the client. A lease from `Acquire` that lapsed would resume, with no `OnLease` to tell.
And a new lease would wait for ever behind an `OnLease` that was stuck. Heartbeats kept both. Such a lease now lasts as long as it would have without them, and is then released.
