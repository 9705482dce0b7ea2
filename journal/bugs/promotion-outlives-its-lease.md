# promotion-outlives-its-lease: a promotion that could not be killed took effect beside the next primary

**Fixed.** Our own pages had admitted some or all of it, and a reviewer of `e249da6` named it as a broken promise.

**How it showed.** `tenure hold` ran as one user, and its promote hook went through `sudo` to another and took 13 s, under a ttl of 10 s. When `hold` was killed, frozen or
restarted meanwhile, two databases led for up to half a second, until the next demotion. The same happened to a node that was cut off, and to a promotion that the hook had asked of a daemon.

**The cause.** The rule was that a lease is not *released* while a promotion may take effect. Nothing kept it from *running out*. The watchdog saw that the promotion lived, and did not renew.
A new `hold` ended the old incarnation by registering. And a node that is cut off can neither renew, nor kill another user's process.

**The fix.**

- **The next holder waits.** Before the hook begins, `hold` writes an *intent* into the shard's metadata, under its token, and it deletes that once the promotion is settled.
  A holder that finds another database's intent waits for the `--promote-time` in it, and for the demotion that follows, before it promotes. The hook began before the old lease ended, so the wait needs no
  common clock, and nothing from the old node. This is what covers the node that is cut off (`sidecar/intent.go`).
- **The watchdog renews** for as long as the promotion may take effect, and then deletes the intent (`sidecar/executor.go`). That also covers a process that outlasts `--promote-time`, and a next holder that is not a `hold`.
- **A new `hold` does not register** while a promotion of the last one has processes left. If it is granted the shard with its own database's intent standing, it leads at once and inherits the doubt.

What remains is an assumption, in [guarantees.md](../../docs/guarantees.md): a promotion on a node that cannot renew takes effect within `--promote-time`, or never.

**The tests.** `TestAPromotionThatCannotBeKilledMakesNoSecondPrimary` has both kinds of promotion and all four faults, and all eight cases failed before. Two of them replace cases of
`TestHoldUndoesAPromotionThatItCouldNotSee`, which had required the second primary to appear and be undone. `TestOnlyAPromotionThatIsInDoubtDelaysTheNextHolder` shows that nobody waits for a promotion that is over.
The planted bug is `successor-ignores-an-intent`.

**The cost.**

- A promotion begins after a read and a write of Tenure's, so it needs a cluster that takes writes. [Full disks](full-disks.md) would thus have stopped every failover,
  so the servers pay for that one small key, `tenure-hold/promotion`, from their reserve, as they do for leases. The story `full_disks_stop_only_puts` has the case.
- If a node is lost in the middle of a promotion, or within `--promote-time` of one that has left processes running, the shard is unled for that time as well as the ttl: 67.5 s more by default.
  If only `hold` is killed or frozen then, it is `--promote-time`, unless a new `hold` relieves the watchdog and another node is chosen. [`--stop-is-final`](pause-in-promotion.md) spares the write and the waits. Four cases of the tests, whose promotions can be killed, now give it, and keep their timing.

**What was not chosen.** Renewal by the watchdog alone cures only two of the four faults. To hang up a pseudo-terminal signals another user's process, but that may ignore it, and a daemon never hears.
To hand the promotion's session to the stop hook would have left safety to each operator's script.
