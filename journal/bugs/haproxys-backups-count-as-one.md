# haproxys-backups-count-as-one: the shipped HAProxy file did not hold writers back once it ran on its backups

**Fixed.** A model tester found it by reading the file, and showed it with `hold nx` shortened from 24 days to a second.

**How it showed.** With names that are only in `/etc/hosts`, HAProxy in the end uses [the backups](haproxy-file-loses-the-primary.md). A former primary fell silent and another said 200. All of 150 new connections went to the former one.

**Cause.** [Connections wait](writers-reach-a-standby.md) while `nbsrv` is above one. Without `option allbackups`, that counts any number of backups as one.

**The fix.** The section for writers has that option. It costs nothing.

**Test.** `TestAcceptanceHAProxysBackupsKeepWritersFromStandbysToo` in `verify/e2e`.
