# mariadb-dump-rolls-back-the-epoch: a dump changed a MariaDB's token or its shard's name

**Fixed.** Found by model testers.

**How it showed.** An old dump of all databases was restored on the primary. The standby that had missed it had the higher token, and won without 20 rows. And a standby that was loaded with another shard's dump got the right name from the next promotion, and later led.

**Cause.** The token was only a row, which each promotion replaced.

**Fix.** The token is also the number of [a GTID](../databases/mariadb.md#whose-writes-count), which no dump reaches, and a check puts the row right. A promotion replaces the row only where it has the name that the primary has, so foreign data keeps its name. Such a standby stops acknowledging.

**Cost.** A reign that an earlier release began has no mark, until the next promotion.

**Test.** "a dump moves neither the token nor the name" of `TestMariaDB` in `internal/database/mysql`.
