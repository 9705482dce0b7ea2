# authority-expires-unseen: the metric of a certificate's expiry ignored its authority's

**Fixed.** `tenure_certificate_expiry_timestamp_seconds` is the earlier of the two. Found by reading.

**How it showed.** A certificate that is renewed late in its authority's life outlasts it. Every handshake would then have failed on a day of which no alert had warned.

**The cause.** The metric was the date in the server's own certificate.

**The test.** `TestACertificateLastsNoLongerThanItsAuthority`.

**The cost.** None.
