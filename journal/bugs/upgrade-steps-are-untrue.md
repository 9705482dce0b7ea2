# upgrade-steps-are-untrue: `tenure version` passes an environment that the service refuses

**Open.** Found by a model tester, on the real programs of 699a9561.

**How it shows.** The steps for an upgrade run `tenure version` in each service's environment, to find mistakes before the restart. It exits with 0 under `TENURE_MONITOR=` or `TENURE_ZONE='"a"'`, and `hold` or `serve` then refuses to start. The tester's other case, a list of prefixes that stopped at sixteen, went with that list.

**Cause.** `internal/cli/config.go` checks only the values of the selected command's flags.

**A cure to try.** Have `version` check every variable against the flag that would read it.

**Test.** `TestVersionRefusesAnEnvironmentThatAServiceWould` in `verify/e2e` is expected to fail.
