# nodes-believe-a-banned-server: only servers refuse a banned server's certificate

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** Ban a server's certificate, and let its holder answer at an address that a node or a command dials, or invite a spare. It is believed.

**Cause.** Only members keep [the list of bans](../serving/bans.md).

**A cure to try.** Give callers a signed list. Until then, replace the authority after a theft.

**Test.** `TestAnOperatorRefusesAServerThatItHasBanned` in `verify/e2e` is expected to fail.
