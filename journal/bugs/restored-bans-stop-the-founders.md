# restored-bans-stop-the-founders: a restored cluster's own bans can cover its founders

**Open.** Found by a model tester, on the real programs of 699a9561.

**How it shows.** Ban the shared certificate with `certs ban server server`, and take a backup. Make a new authority, restore on three servers that use its `certs/server`, and run `cluster init`. The cluster never has a leader, `unban` cannot work, and the command blames the Raft ports. Only the servers' logs name the ban.

**Cause.** The restore seeds the bans, which go by name alone, and the founding never calls `bans.KeepMajority`.

**A cure to try.** Have `cluster init` refuse such founders, and say why.

**Test.** `TestARestoredClusterIsNotFoundedOnServersThatItHasBanned` in `verify/e2e` is expected to fail.
