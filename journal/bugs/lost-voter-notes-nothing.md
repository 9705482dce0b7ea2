# lost-voter-notes-nothing: undoing a migration of two servers of three lost confirmed writes

**Fixed** by [runs in the log](../consensus/runs-in-the-log.md), which also fixes old-answer-closes-a-census, old-note-is-spared and noter-forgets-the-snapshot.

**How it showed.** c moved to a new machine with an empty directory, and b moved by a snapshot while c's repair was in flight. All three confirmed a write. Then b and c were started on their first machines, with a away. They elected, and a token fell from 6 to 4.

**Cause.** The census of b's snapshot excused c as lost, so a alone noted that run. The two first disks were witnessed, and bore each other out.

**Fix.** The leader vacates c's seat before it begins the repair, so b's first disk knows that c does not count.

If b and c stop together, and c moves as a copy of its files, no log can know of it. Their first disks are then exactly those of an honest restart beside a dead server, which must serve. So the only cure is that the *moved* servers wait,
and a copy that has been set aside no longer excuses its server. An operator who accepts the risk must never start the first machines again.

**Test.** The first two stories of `migration_is_undone`.
