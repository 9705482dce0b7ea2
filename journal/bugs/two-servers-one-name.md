# two-servers-one-name: messages confused a newcomer with the server whose name it had

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** `cluster replace s1 ADDR`, with a newcomer also named s1, called the learner "leader", and ended with "safe to switch off now: s1".

**Cause.** The status gave only the leader's name, and a change was described by names alone.

**Fix.** The status has the leader's id. A server with a namesake at another address in the same change is written `s1@ADDR`.

**Other ways.** To refuse the name would break fleets that keep three names for ever.

**Test.** `TestANewcomerIsToldFromTheLeaderWhoseNameItHas` in `internal/cli`.

**Cost.** None.
