# mended-replica-comes-last: a replica that had recovered lost to one far behind

**Fixed.**

**How it showed.** The primary, at 1000, failed its checks for 8 s, and the replica at 900 took over. That died 30 s later. The replica at 5 was promoted, though the first had been well all that time.

**Cause.** A candidate that had had its tries came last for three minutes, whatever happened meanwhile.

**Fix** (`trouble.reprieve`). It has one more try when a lease ends in no failure, or in a holder's first after 30 s. To do that after any long lease would let two slow failers revive each other for ever.

**Tests.** `TestACandidateThatHadItsTriesHasAnotherOnceTheShardHasBeenLed`.
