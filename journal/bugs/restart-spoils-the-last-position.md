# restart-spoils-the-last-position: a restart around a demotion lost writes in planned work

**Fixed.** Found by a model tester on 699a9561.

**How it showed.** A Go holder's demotion stopped its database, and a supervisor started it again and called `Restarted` while the last reading waited. `Close` returned nil, and a standby led without 20 writes.
In Go and Python, a restart during a close was refused, and the shortened position was logged as final. A laggard then led despite a quorum.

**Cause.** A spoiled last word was dropped, where it should have been replaced. And the report of a restart shared the gate of requests for new work, which a close or 16,384 open calls shut.

**Fix.** Each reading is of one run of the replica (`holder/candidacy/restarts.go`), and each planned release has one last word (`lastwords.go`).

| what happens | what is said |
|---|---|
| a restart is reported | It voids the readings at once. Only a node that has ended refuses it. A bad name among the shards stops only itself |
| the cluster refuses the report | The shard stays declined, and the report is made again when the cluster asks about it |
| a last reading is under way | The next run is read, once. A second restart makes the word "unread" |
| a last position is read before the cluster has heard | It waits for the report's answer, so it binds the successor and is not final |
| a last position has been read and not sent | "Unread" takes its place |
| a release is planned, and no word was given | "Unread" |

`client.LastUnder` tells `Progress` which token a last reading is for, however the release came about. Python says "unread" wherever Go reads again.

**Two more faults that this found.** A restart of one shard dropped the gathered "unread" of another that was restarting, and every release then waited for ever. A refused report counted as heard.

**What was tried.** The core's `Close` at first said "unread" for every lease with no word. But a grant can arrive after the application has read its last positions, and that shard would wait for a node that never led it.
So the client gives the word for each lease that it has handed out, and the default is in the release of one token.

**Cost.** A replica that cannot be read after its restart makes the shard wait for its node. A report that has yet to leave stands for later ones, so an outage piles up none.

**Tests.** `testdata/last_words` in `internal/core/holder`, `restarts_test.go` in `client`, `a_closing_node_reports_a_restart` in `python_bids.py`, and two planted bugs.
