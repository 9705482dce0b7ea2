# digest-shares-the-checksums-blind-spot: damage that passed a file's checksum passed the digests too

**Fixed.** Found by a model tester.

**How it showed.** Five bytes of a stored value were changed by the polynomial of CRC-32C. That server gave the wrong value for good, and `health` passed.

**The cause.** The digests used the store's own CRC, over the same bytes.

**The fix.** They use the first 32 bits of SHA-256. Only builds of one version compare digests, so none of the release before is misjudged. A hash with a key would add nothing against damage.

**The cost** was lost in the noise. On a busy machine with SHA instructions, one run of `BenchmarkDigest` took 67 ms a slice, against 80 ms with the CRC. It was not measured without those instructions.

**Test.** `TestADigestSeesDamageThatTheStoresChecksumCannot` in `internal/core/state`.
