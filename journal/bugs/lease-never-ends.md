# lease-never-ends: elections keep alive a lease that nobody renews

**Open.** Found by a model that tested e5991674.

**How it shows.** A live node stops renewing one lease, and does not release it. If leaders change less than a ttl apart, that never runs out.

**Cause.** Renewals are not logged, so each leader must assume that the last renewed every lease just before it left.

**What was considered.** A leader could log that it has stopped renewing such a lease, but only once the ttl has passed, since a node may rightly renew at the last moment. To hand its count to the next was [unsafe](resumed-server-forgets-renewals.md). To log renewals would cost 40,000 entries a second.

**Test.** `TestALeaseThatNobodyRenewsEndsThoughElectionsAreFrequent` in `internal/core/lease` is expected to fail.
