# health-forgets-risks: `health --strict` passed while a new leader had yet to count

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** It said healthy beside a dead only standby, for 4.7 s with 120,000 shards.

**Cause.** No count passed for a count of none.

**Fix.** It is a problem that the leader has yet to count.

**Cost.** A large cluster is degraded for up to 80 s after an election.

**Test.** `TestAnUncountedFleetIsNotHealthy` in `internal/server/problems`.
