# real-machine-misses: after the leader's loss, full links starve the log

**Open.** Seen on [1,000 machines](../runs/thousand-machines.md). A model tester repeated it on one, as full-link-starves-the-log.

**How it shows.** Three servers carry a quarter of `workloads/machines/brief.yaml`. One follower is 0.2 s behind when the leader loses power. From then on each link passes 4,000 packets a second, and queues 150. In 6 runs of 6 no write was confirmed for 10 to 16 s, and three lost 142 to 15,736 leases.

**Cause.** The lane for entries is one TCP connection among a thousand on a full link. It moved 73 KB a second, where the log needs 1.5 MB. The new leader proposes 2.5 MB at once, since its window goes by the disk's pace, and the fleet keeps the link full with heartbeats, pings and dials. Smaller appends did not help, and priority for Raft's packets lost over 18,000 leases.

**A cure to try.** Size the log's window by what the lanes have delivered. While commits stall, have nodes send no reads, writes or pings, and stretch their heartbeats.

**Test.** It has none yet.
