# repair-skips-the-checks: the leader took a server unasked that `cluster replace` refused

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** New hardware took a dead voter's name and address, with a wrong `--advertise`. It became a voter at the wrong port, and when it led, callers were sent there.

**Cause.** A repair went by the greeting at the Raft port. Only reshapes and named spares had their other addresses tried.

**Fix.** The leader looks at a stand-in as it does at a named spare, and takes it only if that finds nothing wrong. The status gives the reason. The voter's seat is vacated as soon as before.
A repair begins one look later, which is a few round trips.
Seed 176 then never repaired a throttled server. The simulator's look failed at once between two slices, and kept in step with them. It now waits for the next slice, as a real one does.

**Test.** `TestARepairTakesNoServerThatAdvertisesAWrongAddress` in `verify/e2e`.
