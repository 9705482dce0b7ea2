# handover-pages-no-leader: an orderly change of leader set off `TenureNoLeader`

**Fixed.** Found by a model that tested `e5991674`.

**How it showed.** Prometheus scraped every 30 s and evaluated every 5 s. One `cluster transfer` fired the page.

**Cause.** Each server is scraped at its own moment, so the old leader's 0 can come nearly an interval before the new leader's 1.

**Fix.** The alert is quiet while some server knows of a leader, provided that one has been seen to lead in the last two minutes.

**Other ways.** A longer `for` would delay every true page. To excuse only a server that has just ceased to lead would miss one that was stopped. To believe followers for ever would hide a leader that cannot be scraped, and with it every alert that only the leader feeds.

**Test.** The last two cases of `deploy/alerts_test.yml`.

**Cost.** A working leader that Prometheus cannot reach pages two minutes later.
