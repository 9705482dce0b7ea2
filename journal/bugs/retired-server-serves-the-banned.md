# retired-server-serves-the-banned: a banned certificate wrote through a retired server that had just started

**Fixed.** Found by reading, and shown on real servers.

A retired server forwards calls of etcd's API under its own certificate. It has no log, and asks for the bans twice a second. So for half a second after each start it
served a certificate that had been banned while it was down, however long ago.

It now names the caller's certificate in each call that it forwards, and the member refuses a banned one. To ask for the bans before the first call would have
left the same gap after a partition. A watch that is already open still ends only when its own server hears of the ban.

The test is `TestARetiredServerThatStartsAgainServesNoBannedCertificate`.
