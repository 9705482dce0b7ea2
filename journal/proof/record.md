# A record that survives its writer

The timeline kills and freezes the processes that write the record. The requests that matter most are the last ones that a
killed node sent: drop one, and a later read returns a value that nobody wrote.

So a request is stored before it is sent, in a file that is mapped into memory, and its answer is stored in the same slot
before the node acts on it. The kernel keeps the pages when the process dies. Both stores together cost 224 ns
(`BenchmarkRecord`). A buffered log was never an option, and a system call on each side of 70,000 requests a second was not
tried. This does not survive the loss of the machine; the judge then says which part of the record is missing, and does not
pass the run.

## Size

From real machines only some tens of megabytes can be collected. For a made-up record of `main-job.yaml`'s load:

| form | 10 journals | 1,000 journals |
|---|---|---|
| as written, 80 bytes a request | 968 MB | |
| packed: sorted, in columns of differences, zstd | 109 MB | 106 MB |
| thinned, reads checked on one shard in 50 | 10 MB | 14 MB |

Packing loses nothing, and most of what is left is the nanoseconds. Rounding them would save little beside thinning, and
would blur the order of requests. Thinning keeps who held what when, every grant and release, and every slow or failed
request. On that record it left p99.9 and the longest wait as they were, and moved the median from 1.20 to 1.25 ms.
Sampling the renewals would have been simpler, but could miss the one lapse or the one slow request that a run is for.

## Two readings of the schema

Both are stricter than its letter.

- A node's first start does not count against its health. Otherwise a run that begins soon after the fleet does would time
  nothing for its first ttl, which in `small.yaml` is when the leader is killed.
- A wrong answer fails a run even if the tool was too slow. Lateness can spoil a wait, but cannot cause two holders.

One is of necessity: JSON has no infinity, so an endless wait is written as 10^12, which is over any limit.
