# max-lag-goes-stale: `--max-lag` bounded nothing while the primary's position hook failed

**Fixed.**

**How it showed.** Under `--max-lag 100`, the primary's hook began to fail at 1000, and it led on to 1,000,000 with only a warning in its log. It died, and position 900 was promoted.

**Cause.** The bound is measured from the last position that the holder gave, and nothing limited that position's age.

**Fix.** `hold` gives the shard up after three such failures in a row, as for `--check`. The leader could ask any such holder to yield, but an older `hold` always declines while it leads, and would be deposed every few seconds. Other nodes must therefore do it themselves.

**Tests.** `TestHoldDoesNotLeadUnderAMaxLagThatCannotBeMeasured`.
