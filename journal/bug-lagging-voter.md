# lagging-voter: if the leader is lost beside a voter that lags, nothing is read, written or granted until it has caught up

**Open.** A majority is up and connected, and leases are renewed, but other calls waited for up to 6.6 s.

**Cause.** A new leader takes office only when it has committed an entry, and that needs the voter to have the whole log ([interim.md](interim.md)). Nothing bounds how far a connected voter may lag.

**What has been tried.** Nothing more. Such a bound would slow every write to the pace of the slowest voter, and interim.md says why it was not built.

**Test.** `TestWritesGoOnWhenAVoterThatLagsIsNeeded` in `verify/sim/hostile`.
