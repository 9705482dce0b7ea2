# handed-on-promotion: work that a promote hook has handed on can take effect beside the next primary

**Open.** It was found by reading the code and its manual.

**How it shows.** The hook asks a daemon to promote, and is cut short. The daemon takes longer than `--promote-time`. The next holder has been promoted by then.

**What narrows it.** A hook whose command is [killed or loses its connection](killed-promotion-counts-as-answered.md) is waited out. So is a promotion whose [`hold` has been restarted](restarted-hold-forgets-its-promotion.md). Since [every standby is watched](hand-promotion-stays.md), a late promotion is undone by the next demotion, however often `hold` has been restarted.

**Why nothing more can be done.** Take two runs. In one the daemon has dropped the request, and in the other it will act at some later time. Every hook gives the same results in both until it acts. If the successor is ever promoted in the first, as it must be, then it is promoted at that time in the second, and the daemon may act just afterwards. To wait for an operator changes nothing, since every interrupted promotion would then stop its shard, and `--promote-time` can already be as long as one likes. Only something that the late work must pass can refuse it: a stop hook that cancels it, or a database that checks the token. The drivers hand nothing on.

**Test.** `TestAPromotionThatWasHandedOnTakesNoEffectBesideTheNextPrimary` in `verify/e2e` is expected to fail.
