# pg-unlogged-tables-are-emptied: the first start under `hold` emptied unlogged tables

**Fixed.** A model tester found it in 699a9561.

**How it showed.** A database that had been shut down in good order lost 1,000 of 1,000 rows when `hold` took it over.

**The cause.** Every start is a standby's, and recovery deletes unlogged tables.

**The fix.** Data that has never been a standby, and has such rows, is not started. The error names the file, and asks for `SET LOGGED` or for a `standby.signal` as consent. We considered linking the files aside and back, but any other replica may win, and the next move would empty them anyway.

**The cost.** One step at the takeover of such a database.

**The test.** `TestAcceptanceUnloggedRowsAreDeletedOnlyOnTheOperatorsWord`.
