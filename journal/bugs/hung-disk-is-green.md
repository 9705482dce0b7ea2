# hung-disk-is-green: a voter whose disk had hung was "0s behind" for as long as the fleet only renewed

**Fixed.** Found by a tester who had not written the code. No data was lost.

**How it showed.** One follower's syncs never returned. After 22 s the status still said that one more server might fail, and no metric showed anything. The operator stopped the leader, as the page allows, and service stopped.

**Cause.** The status goes by lag, and `tenure_disk_stalled` by the log and the store. Renewals write to neither. The identity is saved twice a second, but nobody was told how long that took.

**Fix.** The host tells the replica when a save begins and ends. A disk has hung if one has waited for 5 s, and for four times as long as the one before (`Gauge.Hung`). The server gossips that, and the status, the dry run,
`tenure_failures_tolerated` and `tenure_disk_stalled` show it. No election or reshape goes by it: such a server renews as well as any, and falls behind at the first write.

**Test.** `TestAVoterWhoseDiskHangsInAQuietClusterIsNotCountedOn` in `internal/server`, and `TestADiskThatIsSteadilySlowHasNotHung` in `internal/core/replica/latency`. The tester's case was run again on real servers.

**Cost.** A new field in the gossip, which an older server ignores. The status still counts on such a disk for its first 5 s.

**The log alone.** At first the status counted for good on a voter of which only the log's files hung. Now a log that has had no write for a second has its newest file synced, and that is timed like a save (`raftlog/probe.go`).
An empty append would have done too, but it would have to take turns with real ones, and would make an idle disk differ from its copy. It costs one sync a second while nothing is written.
`TestAVoterWhoseLogAloneHangsInAQuietClusterIsNotCountedOn` shows it.
