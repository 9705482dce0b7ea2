# import-again-ends-a-lease-early: a second import left a lease only what the first had

**Fixed.** Found by a model that tested e5991674.

An import was repeated after 8 s. A rival took the leader's key 2.1 s after the holder's last keep-alive in etcd, at a ttl of 10 s.

**The cause.** A lease that existed was passed over, and an unchanged key had no step at all.

**The fix.** The last thing that an import does is to renew every lease, the shortest last. To copy the time that was left would not do, since the holder may renew in etcd during the import.
It also fails if Tenure has that id with a shorter ttl, or for another certificate.

**The test.** `TestAnImportThatIsRepeatedStartsItsLeasesAgain`, in `verify/e2e`.

**The cost.** A dead client's keys last a whole ttl from each import.
