# no-quorum-by-default: a driver's shard had no quorum unless it was given one, and nothing said so

**Fixed.** Found by a model that read the manual.

**How it showed.** The README's first command ran a driver with no quorum, so each failover lost the writes that no standby had yet. The rig's control lost 42 to 104 at its first fault.

**The fix.** `hold` refuses a driver's shard that has neither a quorum nor `--no-quorum`, at its start and at a reload. A line's quorum comes before the flag.

**The cost.** A `hold` that had no quorum needs the flag before it is upgraded. The old build ignores `TENURE_NO_QUORUM`, so that can be set first.

**Test.** `TestADriversShardNeedsAQuorumOrLeaveToDoWithout` in `internal/cli`.
