# held-open-beside-a-frozen-voter: a server that ran kept calls open for another's pauses

**Fixed.** A put was neither answered nor refused for over 2 s beside a voter that froze for 3 s at a time. Found by a tester who had not written the code.

**Cause.** A caller's wait was stretched by three times the longest pause that any server had told of in its gossip. The simulator allowed every server as much, so it could not see it.

**Fix.** Only a server's own pauses stretch it (`Table.PausedTimeout`). Another's delay the calls that meet them, and a retry gets through when it runs. The simulator now holds each server to its own pauses.

**Test.** `TestACallIsAnsweredInTimeBesideAVoterThatFreezes` in `verify/sim/hostile`.

**Cost.** Beside such a voter, if it is needed, a read or a renewal that would have been answered late is refused, and asked again.
