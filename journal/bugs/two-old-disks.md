# two-old-disks: two old disks of five vouched for each other

**Fixed.** Our own pages had admitted some or all of it, and a reviewer of `e249da6` named it as a broken promise.

## How it showed

d and e are down, and a, b and c commit a grant. a is frozen, and b and c return on older images. Each counted the other among the three whose word it needed, and the same token was granted twice, under `--restart=strict`.

## The cause

Confirmations that meet every majority include a server that *was there*. They need not include one that still remembers.

## The fix

Count it out. Of 2f+1 voters, f+1 decide and f may be old. If u of those who answer are in doubt, the rest must still meet every majority once min(u, f) are struck off. So either f+1 are sure of their disks, and can
elect a leader by themselves, or all 2f+1 must answer. There is nothing between, so the rule is simply *a leader, or everybody* (`membership.Unheard`). It replaces the fence of [in-flight.md](../consensus/in-flight.md).
Four voters were an exception, [wrongly](census-of-four.md).

Two siblings had the same root, that answers gathered over time may never have been true together.

- **A census.** A leader could commit with a voter that had already answered, and then answer from an old disk itself. The question is put again whenever another restart comes to light.
- **Votes.** A vote was binding once a majority had stored its term *at some time*. Two servers that each forgot in turn let a frozen candidate win a term that no majority was ever in, and overwrite a write. in-flight.md had
  only argued that case, and wrongly. A candidate now counts only votes that a majority held at one moment, which it knows by asking the same replicas twice (`consensus/binding.go`).

## Tests

The second story of `old_disk_waits_for_the_other_holder`, `census_is_of_one_moment`, `two_votes_are_forgotten_in_turn`, and `TestThoseHeardIncludeASoundDiskOfEveryMajority`, which tries every majority of every size.
The simulator had excused a strict server as soon as a second disk was rolled back. It now excuses none.

## Cost

After a power cut five servers need all five, where four were enough, and six or seven need all too. An election among five or more may take one more round trip.

## A wrong guess

That the candidate should do the counting, with a mark on each doubtful vote. Working out its arithmetic showed that it could only ever say the same as the simpler rule.
