# survey-loses-its-connection: `cluster status` said that a running server did not answer

**Fixed.** Found by a run of the gate, in which `TestAWitnessDoesNotVouchForADiskWhoseSnapshotHasRunElsewhere` failed. Any test that reads the status in an outage could fail so, and this may be the [earlier failure](../code/unreleased-work.md) whose name was not kept.

**How it showed.** With no leader, the command reported "the client connection is closing" for one server, and so that the majority was lost.

**Cause.** The survey shares its connections with the search for the leader, which drops one when a call on it times out. By reading, the survey had taken a connection just before the status call's timeout dropped it.

**Fix.** A call to one server is made again on a new connection if the client itself has dropped the last.

**Test.** `TestASurveyOutlastsAConnectionThatTheClientDrops` in `verify/e2e`. The test that failed is unchanged.

**Cost.** None was found.
