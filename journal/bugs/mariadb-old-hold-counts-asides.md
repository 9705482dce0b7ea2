# mariadb-old-hold-counts-asides: in an upgrade, a MariaDB standby with the earlier `hold` can win though it is behind

**Open,** until every `hold` of the shard has been upgraded. Found by a model tester.

**How it shows.** A standby with the present `hold` runs `ANALYZE TABLE` thirty times, and later leads. A standby with the `hold` of 699a9561 falls ten rows behind, and the primary dies. That standby wins, without the ten confirmed rows.

**Cause.** The statements are in [a domain that the present driver does not count](mariadb-own-gtids-win.md). The earlier one fetches them from the holder, and counts them.

**What was considered.** Nothing has been tried. The earlier driver cannot be changed, and a domain can be deleted from a binary log only once its files are purged. To count the domain would bring back the bug that it cures.

**What narrows it.** It takes a holder that has been upgraded beside a standby that has not. So upgrade the standbys first and the primary last.

**Test.** "an earlier release counts no aside" of `TestMariaDB` in `internal/database/mysql`, which is expected to fail. It computes that release's offset, and does not run that release.
