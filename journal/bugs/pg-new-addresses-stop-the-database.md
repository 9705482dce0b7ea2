# pg-new-addresses-stop-the-database: after a change of address, the last primary disowned its reign

**Fixed.** A node knows its own reign by its token. A model that tested e5991674 found it.

**How it showed.** All three nodes lost power and came back at new addresses, by the README's steps. The last primary said that something had written to its data. The other two were in doubt, and waited for its promise for good.

**The cause.** `hasWrittenAlone` knew the node's own reign by the address in its last promise.

**The fix.** A node writes its token to the file `led` before it is promoted. A field in the promise would not do, since the next seal replaces that, and [another rule](pg-reset-primary-wins.md) needs it afterwards. A reign that began before the upgrade is still known only by its address.

**The test.** `TestAcceptancePostgresComesBackFromAPowerCutAtNewAddresses`.

**The cost.** A promotion syncs one more small file.
