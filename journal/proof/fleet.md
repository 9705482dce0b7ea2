# A fleet whose processes never talk

The schema wants fleet-wide rates with a fleet-wide skew, and wants each write sent by whoever holds the shard
at that moment. In `main-job.yaml` the busiest shard takes 7.7% of 20,000 writes a second and changes hands
about one and a half times a second. The nodes are spread over processes, and later over machines with no
channel between them. Who decides that a write is due?

Three ways, of which only the last was built:

- A conductor draws the requests and routes each to the holder. It must know the holders, which is the very
  thing under test, and it is a channel that many machines do not have.
- Each holder draws its own shards' share. The rates come out right, but a request that nobody sent was never
  drawn, so it cannot be counted as skipped, and a seed no longer names the requests.
- Every process draws the whole fleet's requests from the seed, and sends those that fall to its own nodes.

The last repeats the drawing in every process, but drawing is cheap beside sending. Each second has a seed of
its own, so a process that starts late skips ahead at once. Skips are counted afterwards, by holding the plan
against the record.

The first judged run of `main-job.yaml`, on 32 cores that other work kept at a load average near 40, offered
19,780 writes a second and counted 221 a second as skipped, which makes the 20,000 of the workload. The fleet
cost 6.8 cores. It sent 332 of 10.4 million requests more than 50 ms late, where 10,400 would have voided the run.
Loading 7.2 million keys took 52 s and 60 s in two runs.

Twenty-five parts of four nodes each, on one machine, made one record that passed. Thinned, a part's minute
took 15 KB. Nearly half of that was the part's own notes, such as one of skips for every second, so those are
now fewer.

## Who holds what at the start

If nodes stand for all their shards as they start, the first machine to start gets all of its shards, and no
machine knows which state is its to load. So before the timed period only a shard's first replica stands for
it. After that the choice is the coordinator's.

## Wrong guesses

The first interface for a node had a method for each request, with the lab sending renewals on its own
schedule. That would have tested the lab's renewals and not the client's. Now the client keeps its leases as it
would in a database, given only their phases, and the lab records what its observer sees.

A paused process cannot tell from inside that it was paused, and on waking would send everything that fell due
meanwhile. So a worker is told to stop, notes its tokens, and sends itself the SIGSTOP. The line after that
is the blind write.

The test that freezes the servers first expected nearly all of 60 leases to be lost, and 47 were. Handovers go
on during the freeze, and a lease that is released is not lost. With handovers off it is 60, which the test
now requires.
