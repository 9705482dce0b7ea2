# late-move: a copy of a move or a drain that came late undid a later one

**Fixed.** A move or a drain can name a revision, `if_none_since`, and changes nothing if the shard has been moved, or the node drained or let back, since. A `Conn` fills it in.

It was found by reading, beside [late-registration](late-registration.md). A `Conn` repeats these calls when an answer is lost, and then reports success. If the first copy had only been
delayed, it could arrive after the operator had called the move off or undone the drain, and take effect a second time.

The table keeps the revision of each shard's last move and each node's last drain. A copy that has been overtaken succeeds if things are as it asks, which is the usual repeat, and is otherwise `TOO_OLD`.
A shard that falls out of use is forgotten, so it takes the revision at which it comes back.

Two late calls are left as they are. A late transfer changes the leader, which is no wrong answer. A late acquire wins nothing, and is told a token only if its sender does hold the shard under it.

The story `late_steering` and `TestTheCopiesOfADrainShareADate` show it, and the simulator finds the planted bug `late-move-takes-effect`.

It cost a read of the status before each such call, and a revision in each shard's record.
