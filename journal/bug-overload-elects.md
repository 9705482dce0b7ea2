# overload-elects: a leader that is merely busy is deposed

**Open.** Offered far more writes than they can carry, servers of one core changed leader twice in each of two runs of three. Each election cost 0.2 to 0.3 s.

**Cause.** The pulse that tells a silent server from a busy one is an ordinary goroutine, and was traced 80 to 227 ms late behind others. A server tells the rest the shortest of its recent pauses (`latency/syncs.go`), which never covers that.

**What has been tried.** Nothing. It could tell them the longest, but silence is today the only thing that replaces a leader that alone is starved of CPU, so that would need a rule of its own.

**Test.** `TestALeaderThatIsAsLateAsTheOthersStays` in `verify/sim/hostile`, which stands short pauses in for the late pulses.
