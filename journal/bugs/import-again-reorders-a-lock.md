# import-again-reorders-a-lock: a second import gave a lock two holders

**Fixed.** Found by a model that tested e5991674.

A held a lock and B waited. After one import A unlocked in etcd and queued again. A second import said "2 already there", and in Tenure A was first.

**The cause.** The plan compared values and leases, and ordered only the keys that it wrote.

**The fix.** The plan walks the source's keys in their order of creation. From the first that is missing or out of place in Tenure, all are created anew. Keys on leases are deleted first, newest first, so that no waiter is ever at the head of its queue by accident.

To move a key that is on a lease needs `--overwrite`. The first design moved any key whose value was the same. But if the clients have already moved and A has unlocked in Tenure, that would take B's lock away, and nothing tells the two cases apart.
A key with no lease is moved without asking, or an import whose first key had lapsed could not be repeated.

**The test.** `TestAnImportThatIsRepeatedKeepsTheOrderOfALock`, in `verify/e2e`.

**The cost.** A repeated import may ask for `--overwrite` where it used to succeed. A key that is moved is absent for a moment, since etcd's API cannot delete and put it in one transaction.
