# cannot-dial-ipv6: voters that listened on IPv4 could not dial a newcomer on IPv6

**Fixed.** The swap was accepted, and the newcomer stayed "not heard from".

**The cause.** Links were always bound to the listening address, so that firewalls know them. The dial that vets a newcomer was bound to none, and so succeeded.

**The cure.** A dial is bound only if the listening address can reach the destination: it is of the same family, and is not loopback when the destination
is elsewhere. The vetting uses the same rule. Never binding was simpler, but would break the firewall rules of machines with several addresses.

**What remains.** The vetting tried the gRPC port only; see [newcomer-with-a-blocked-port](newcomer-with-a-blocked-port.md).

**The test.** `TestADialIsBoundOnlyToAnAddressThatCanReachItsDestination`.
