# pg-archive-mode: with an archive, a standby that missed two failovers was stranded

**Fixed.** It is cloned. Found by a reviewer of `e249da6`.

With `archive_mode = on` a promotion renames the old timeline's last segment to `.partial`, and the primary cannot stream that. `hasWAL` compared segment numbers and ignored timelines, so the standby neither streamed nor was cloned.
It now also looks for the first segment of each timeline that the standby has yet to reach.

`TestAcceptancePostgresWithAnArchiveTakesBackAStandbyThatMissedTwoReigns` shows it. It costs a clone where a few megabytes would have done.
