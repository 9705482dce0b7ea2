# python-refuses-bare-ipv6: `Node("::1")` raised `ValueError`

**Fixed.** Found by a model that tested `6091f358`. `tenure --servers ::1` works, and the Python client is to take the same addresses.

**Cause.** `place_of` gave the text to `urlsplit`, which takes what follows a colon for a port.

**Fix.** An IPv6 address is put in brackets first.

**Test.** The check of `places_of` in `verify/e2e/testdata/python_servers.py`.
