# lapsed-lease-resumes-beside-a-bar: an old primary led again beside its successor, after lost history had shown

**Fixed.** Found by a model tester, on `699a9561`.

**How it showed.** The servers were put back to before a failover, and both standbys were barred. The old primary came back, and its lapsed lease was renewed.

**Cause.** A bar stopped only grants, though a resumption is a new reign too.

**Fix.** At a bar, and at an acceptance, the leader revokes each lease in doubt whose holder is silent or has yet to be heard.

**Cost.** A sound holder that is unheard just then loses its lease. A server of another history revokes nothing by itself, since an election beside one would otherwise revoke every lease.

**Test.** `TestLostHistoryRevokesOnlyTheLapsedLeasesThatItMayHaveGranted` in `internal/core/registry`.
