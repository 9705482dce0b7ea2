# census-of-four: three of four voters did not wait for the fourth, and lost a write to two old disks of five

**Fixed.** Found by a tester who had not written the code.

**How it showed.** Four voters grow to five while d is down. a and b return on images from before that, with d, while c and e are down. They served at once, a write was lost, and a token fell.

**Cause.** A census excused one voter of four, since only one of four may be old. But that there are four is only what an old disk remembers.

**Fix.** The exception is gone (`membership.Unheard`).

**Test.** The story `census_after_a_power_cut`, with the planted bug `three-of-four-do`.

**Cost.** After a power cut four voters wait for all, as every other number does.
