# undated-registration: a delayed registration with no `if_none_since` supersedes the live process

**Partly fixed.** Every client of ours now dates its registrations. For a caller that does not, no fix keeps the interface. Found by a reviewer of `e249da6`, as a part of late-registration.

**How it shows.** A process sends `node/register` with a name alone, and gives up or dies. Its successor registers. The first request arrives, and the successor is told `STALE_INCARNATION` and must stop. Its leases run out
as usual, so there is never a second holder. It is what [late-registration](bug-late-registration.md) left.

**What is fixed.** A `Conn` dated moves and drains, and sent a registration as it was. It now reads the revision first. It does not ask again after `TOO_OLD`, as it does for the others, since that may be about
the request's id. `TestAConnDatesARegistration` shows it, and the planted bug is `conn-registers-undated`. It costs a read of the status. A caller who repeats the call for itself gets a new date each time, so
its id is recognized for 16 registrations and not 1,040, unless it gives its own date.

**Why the rest cannot be.** Take two runs. In one, A sends, dies, B registers, and A's request arrives. In the other, B registers, and then A starts and sends. The servers receive the same bytes at the same times. In the
second they must answer A with an incarnation, and B must be stale from then on: a name alone is a whole request, and a registration supersedes the one before. So they do the same in the first. Only a further
word from A could tell the runs apart, and each way of asking for one breaks a caller that works today.

| option | why not |
|---|---|
| require the date | every script that registers with a name alone is refused |
| refuse while the present incarnation is heard | a process could no longer take over from one that hangs but still sends heartbeats, and a quick restart would be refused |
| supersede only when the new incarnation is first used, which a dead sender never does | a caller that has been answered counts on the old process being unable to write, and it still could |
| redirect to an address that carries the date | 307 means `NOT_LEADER`. A script that goes by its `leader` would loop, and gRPC has no redirects |
| order the two by when their connections were accepted, or by the kernel's time of arrival | the delay may be in the network or a proxy, before either is known |
| let the displaced process take its name back while the new incarnation is unused | it cannot be told from a process that was rightly superseded, whose successor has been answered and is still starting |
| drop it if the connection has closed | the request may arrive before the close does, and a lost machine or a proxy closes nothing |

**The test** is `TestADelayedRegistrationWithNoDateSupersedesNobody`, which is expected to fail.
