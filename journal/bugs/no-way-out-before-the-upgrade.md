# no-way-out-before-the-upgrade: until `cluster upgrade`, no command gave a waiting shard a holder

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** At version 9 every way of accepting a loss or ending a mark was refused.

**Cause.** Version 9 was a second, partial way of choosing.

**Fix.** That way is deleted. The first leader raises such a cluster to version 10, at which every command works.

**Cost.** Version 9 cannot be served beside.

**Test.** `TestNoForkWinsInAnUpgrade` in `internal/core/placement`. `TestWhatEachFormatStoredOpensWhole` in `verify/e2e` opens formats 5 to 10.

**Scripts.** They were adapted as for [upgrade-forgets-forks](upgrade-forgets-forks.md).
