# own-old-disk-retires: a server that got its earlier disk back retired, and was never repaired

**Fixed.** Found by a reviewer of `e249da6`.

**How it showed.** A machine boots once without its disk, and is repaired under a new id. With the disk mounted again, the old id hears that it was removed, and retires. The voter at that address was missing for good.

**The cause.** A leader repairs only with a spare, and a retired server never becomes one.

**The fix.** A removed voter, retired or not, that finds a member at its own address sets its data aside, and is swapped in like any spare (`Life.superseded`).

**Tests.** The story `repair_takes_an_earlier_disk`. The simulator had hidden this by wiping such a server itself, and no longer does.

**Cost.** None.

**A wrong turn.** At first it applied to any removed server. But a stand-in whose repair is cancelled also has a member's address, and has nothing worth setting aside.
