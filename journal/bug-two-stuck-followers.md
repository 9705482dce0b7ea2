# two-stuck-followers: a new Go node goes from one stuck follower to another

**Open, and no fix has been tried.** Found by a tester who had not written the code. It is what [relay-through-a-bad-server](bug-relay-through-a-bad-server.md) leaves. No data is lost.

**How it shows.** Two followers of five servers lose large packets, and twelve nodes start. In 4 rounds of 17 one node's writes were refused for 4 to 6 s, while the leader served others. With one such follower none was.

**The cause, by reading.** The node goes round the first follower, and then dials its own, which is the second. `Router.alternative` may pick a stuck follower to compare with, and a detour avoids only one server, so going round the second readmits the first.

**A cure to try.** Compare with the leader's session if there is one, and avoid a set of servers.

**The test.** `TestANodeThatHasJustJoinedGoesRoundTwoStuckFollowersInTime` in `internal/core/holder`.
