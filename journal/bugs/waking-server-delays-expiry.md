# waking-server-delays-expiry: a follower that woke from a pause kept every lease of etcd's API from ending

**Fixed.** Found by reading, and shown on real servers.

The leader puts off each expiry by the longest that a keep-alive has waited at any live member. A follower that was paused wakes with one that has waited for the
whole pause. The leader believed that, and let it fall only as fast as time passes, so no lease ended for half as long as the pause had lasted. After a pause
of 16 s, a lease of 2 s lasted 9.1 s in three runs of eight. After an hour's, no Patroni cluster could have failed over for half an hour.

The delay now also rises no faster than time passes. That takes nothing from a server which is really behind, whose oldest wait grows at just that rate.
In eight more runs the lease lasted 2.1 to 2.6 s, on a shared machine.

The test is `TestAServerThatWakesPutsOffNoExpiry`.
