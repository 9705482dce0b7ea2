# digests-have-gaps: a state that differs is found late, and some records are never compared

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** Change a stored value on one server so that its checksum still passes. That server gives the wrong value until the round of [digests](../consensus/digests.md) reaches it. A changed candidacy, position, pause or receipt shows only once it changes a lease or a write.

**Cause.** The state is compared a slice at a time, to spare the disks. Those four kinds of record may rightly differ between servers.

**A cure to try.** Give those records a canonical form, and compare them too. Only a read from a majority would end the delay.

**Test.** `TestAServerWhoseStateDiffersGivesNoWrongValue` in `verify/sim/world` is expected to fail.
