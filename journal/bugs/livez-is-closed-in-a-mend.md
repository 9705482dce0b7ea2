# livez-is-closed-in-a-mend: `/livez` did not answer while a server fetched a state in place of a damaged one

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** With a truncated state and a slow download, `/livez` was silent for the 20 s that it was watched. The manifests kill a container after 60 s of that.

**Cause.** The server closes its ports to mend, and the probes were served only beside a replica.

**Fix.** From the damage until the ports open again, a stand-in has the HTTP port. It answers `/livez`, and refuses all else with 503.

**Other ways.** It could also stand in during an ordinary start. But scripts take the first `/livez` to mean that the ports are open, and the manifests' startup probe allows ten minutes for that.

**Test.** `TestAServerThatIsFetchingAStateIsAliveAndNotReady` in `internal/server`.

**Cost.** A JSON caller gets a refusal there, where its connection was refused.
