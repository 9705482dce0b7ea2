# stop-hook-ends-demotions: once its stop hook failed, a `hold` without the lease never demoted again

**Fixed.** It runs the demote hook between the tries of the stop hook.

Found by a tester who had not written the code. A standby's stop hook had a mistake in it, and its demote hook failed for two seconds. `hold` fell back on the stop hook, and tried only that for ever.
When the standby was promoted by hand it led beside the holder's database, though the demote hook worked again.

Only a stop is still believed, so the node goes on declining the shard. `TestHoldGoesOnDemotingThoughItsStopHookFails` in `verify/e2e` shows it. The tries of a stop hook that fails are further apart, by the time that the demote hook takes.
