# router-sleeps-through-its-age: a router's table did not age while its machine was suspended

**Fixed.** A model that read e5991674 found it.

**How it showed.** A process whose machine had slept for two hours gave an `Age` of under a second, for holders that were two hours old.

**The cause.** News was dated by Go's clock, which stands still in a suspend.

**The fix.** It is dated by `sleeplessNow`, which adds the time for which the machine has slept. The wall clock would have counted its steps too, and the leases' clock does not follow simulated time.

**The test.** `TestARoutersTableAgesWhileTheMachineIsSuspended` imitates the suspend by a time namespace. No real machine was suspended.

**The cost.** Two system calls for each `Age`, and for each reading of the clock as news arrives. `Lookup` makes none.
