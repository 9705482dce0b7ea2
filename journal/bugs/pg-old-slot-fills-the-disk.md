# pg-old-slot-fills-the-disk: a former primary's slots kept WAL for ever

**Fixed.** A model tester found it in 699a9561.

**How it showed.** After a move, the former primary kept several times as much WAL as its successor.

**The cause.** Nothing dropped its slots.

**The fix.** It drops those that are idle once it follows another node. One that leads again at once keeps them.

**The cost.** None.

**The test.** `TestAcceptanceSettingsThatWouldStopAFailoverAreNamedOrOvercome`.
