# commands-behind-a-balancer: commands do not work through a load balancer

**Open.** Listed by a model that read the manual and the journal of 699a9561.

**How it shows.** Give a command only a balancer's address, from where the servers' own cannot be reached. It fails, and says why.

**Cause.** A follower redirects a command to the leader's own address.

**A cure to try.** Relay commands' calls, as those of nodes are.

**Test.** It has none yet.
