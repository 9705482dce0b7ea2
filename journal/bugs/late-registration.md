# late-registration: a registration that came late superseded the live process

**Fixed.** A registration can name a revision, `if_none_since`, and is refused if its node has registered since. The Go client always names one. Found by a reviewer of `e249da6`.

It showed in two ways. A `Join` whose context ended failed with no word of doubt, and when its request was delivered after all, it ended the `Node` that the program had
joined since. And a copy that waited in a frozen server's socket through 16 restarts had been forgotten, and took effect again.

Registrations had no order but that of their arrival. Now the sender dates its request, and `Table.RefuseRegister` holds the rule, with no memory and no limit of time.
A sender that is refused and still lives asks again with the refusal's revision; a dead one cannot. The Go client begins with zero, so a new name costs one round trip and a used one two.
The first of those is refused by the leader, and does not enter the log. A failed `Join` that has sent anything matches `ErrOutcomeUnknown`.

The field is optional, since scripts register with a name alone. For a caller that leaves it out, no rule can tell the first copy of a delayed request from the request of
a new process ([undated-registration](undated-registration.md)). Its later copies can be told only by remembering ids, and 1,024 are now kept beyond the last 16, as many as for writes. Refusing such callers once that memory was full
would have left no limit at all, but would lock a node out at its 1,041st start.

`TestAJoinThatGivesUpSaysSoAndSupersedesNoLaterOne`, `TestACopyOfARegistrationOutlastsACrashLoopAndSupersedesNobody` and the story `late_registration` show it.
The simulator's model excused a forgotten copy, and no longer does. It finds the planted bug `late-registration-supersedes`.

It cost a round trip at each restart of a node, a field in the protocol, and up to 8 KiB in the record of a node that gives ids and no revisions.
