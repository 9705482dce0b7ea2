# terminal-escapes: a node's address and zone reached the operator's terminal raw

**Fixed.** A registration whose address or zone has an unprintable character is `INVALID`. Found by a reviewer of `e249da6`.

**How it showed.** A node registered with control codes and a new line in its address. `tenure node list`, `lease list` and `lease get` then showed a row that it had made up.

**The cause.** Names were checked for what they would do to a table. These two were checked only for their length, and for being UTF-8.

**The fix.** `ValidLine` in `api/tenure/v1/call.go`. It allows spaces, and the empty string. A server's own `--zone`, and the name in a transfer, are shown in the same way and have the same check. Refusing at the door also
covers every other program that shows them.

**The tests.** `TestANodeCannotRegisterWhatWouldSteerATerminal`, and `TestServeSaysWhyItCannotStart` for the server's zone.

**The cost.** A node that has such a character in either must drop it.
