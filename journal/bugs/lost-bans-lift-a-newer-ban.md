# lost-bans-lift-a-newer-ban: a list of bans from a lost history took the place of a newer one

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** A retired server had heard of a ban that was then lost. The operator banned a stolen certificate, and accepted the loss. When the retired server was heard again, every voter admitted that certificate.

**Cause.** Lists travel with gossip, and the higher revision won.

**Fix.** A server's list counts as no older than the last acceptance, so it outranks every lost one. And a server takes no list that is older than its own state, since the state would have it. Neither changes the log, or costs anything.

**Test.** `TestTheBansOfALostHistoryLiftNoOthers` in `internal/server`.
