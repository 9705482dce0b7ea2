# repair-removes-a-healthy-voter: a spare that was given a voter's old address took its place

**Fixed.** Found on `6f57596e`.

**How it showed.** s1 restarted at another IP address, with its data. A spare, s4, had come up at the old one, where s1's name led for 20 s more. The leader swapped s4 in unasked, and s1 was removed.
s4 was recorded under s1's host name, which then led elsewhere.

**The cause.** Any spare that answered at a silent voter's address was taken as proof that the voter had lost its data. And a repair that had begun went on though the voter was back.

| what could show that the voter is gone | verdict |
|---|---|
| the spare advertises the voter's address | a server that listens on all interfaces advertises no host, which is the first case found |
| the spare has set the voter's data aside | a wiped disk has none, and must be repaired with no operator. A clone of the volume has some, while the original lives |
| the voter has been silent for a long time | no time is long enough for a cache of names, and every honest repair would wait for it |
| the spare has the voter's name | chosen. The name is on the command line, so a wiped server keeps it, and no pool of addresses hands it out |

**The cure.** `SpareInPlaceOf` requires the name. That replaces the rule against a namesake of another voter, since two voters never share a name. And `letGo` gives a voter its place back as soon as the leader hears it,
until the joint configuration is proposed: a server that speaks under its own id has its disk. If that disk then proves to be old, it is set aside and gets a repair of its own.

**The price.** A machine whose name changes when it is wiped now needs `tenure cluster replace`.

**The tests** are `TestOnlyASpareWithAVotersNameIsInItsPlace` and `TestARepairGivesWayToAVoterThatIsBack`. The planted bugs are `any-spare-replaces-a-voter` and `repair-ignores-its-voter`.
