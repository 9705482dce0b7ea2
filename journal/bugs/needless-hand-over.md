# needless-hand-over: when all disks turned slow alike, the leader handed over, and leases could lapse

**Fixed.** A tester saw leases of 3 s lapse with syncs of 2 s, and the simulator gave this cause.

**Cause.** A leader hands over if its usual sync, a median of nine, is much slower than a majority's. When all turn slow together its own median moves first, since it hears of the others' by gossip. Renewals then stop for a sync, for nothing.
With syncs of 1 s, six clusters of six handed over. With 2 s two did, and both lapsed a lease.

**Fix.** It is compared with how long the others are keeping writes waiting now (`Gauge.UsuallySlower`).

**Test.** `TestALeaderStaysWhenAllDisksTurnSlowAlike` in `verify/sim/world`.

**Cost.** A leader that is steadily slower stays while a majority's disks stall. An election for another reason still stops renewals for two syncs or so, which a ttl must allow for.
