# restart-beside-a-sick-leader: a healthy majority that has restarted waits for a sick leader for ever

**Open.** The leader loses its large packets, and the voters that are needed restart. No write succeeds again, and the status is green. Renewals go on.

**Cause.** A recovering server refuses every log that ends before that of a server which is present (`Life.Awaits`), with no limit in time. The only way out is that the holder of the longer log says that it is out of
reach, and one whose small messages pass is electable, and so never says it. The hostile search restarts no sound server, and so missed this. With restarts added, 13 of 400 simulated clusters hung.

**What has been tried.** In a rough trial the holder said that it was out of reach once it had sent its log for a second in vain, and the recovering server kept such a count too. None of 2,000 clusters then hung, though a narrow
link still cost 6.4 s. That is not in the tree: it changes when a restarted disk may vote, which bears on safety, and has had no argument or search for that.

**Test.** `TestSoundServersServeAfterARestartBesideASickLeader` in `verify/sim/hostile`.
