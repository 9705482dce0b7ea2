# censuses-pause: a sound majority can have no leader for seconds after reboots

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** Reboot several servers in turn beside one whose disk hangs. In the simulator a sound majority then [had no leader for 5 to 8 s](rival-censuses-race.md). After `accept-risk`, two servers that cannot hear each other can also [delay an election](unnamed-waits.md#a-longer-log-that-had-been-given-up).

**Cause.** It has not been traced.

**A cure to try.** Search for a seed that shows it on the present code, and read its trace.

**Test.** It has none yet.
