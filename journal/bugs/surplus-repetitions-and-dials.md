# The client repeated Stores that waited in its own queue, and dialed without need

- **ID:** transport-1. **Promises:** N8, N10. **Status:** fixed.
- **Found by:** three existing simulator tests, after the wider Query of [disks-5](refused-write-blocks-reads.md) had changed their schedules.
- **Symptom:** Five writes of 60 KB had 7 repetitions (limit 5). A dial began 11 s after the last operation had ended. An outage cost 4.3 dials a minute (limit 4).
- **Cause:** A message's timeout ignored the large messages ahead of it. A held lookup kept its dial queued until the request's own timeout. A cookie's renewal came on top of the checks of an outage.
- **Fix:** A repetition [waits for that queue](slow-upload-is-aborted.md). Held lookups fail 10 s after the last one if no dial has started. Renewals wait while no server answers, and a failed one counts as a check.
- **Test:** `TestTransportDoesNotRepeatWhatWaitsInItsOwnQueue`, `TestTransportBoundsTheDialsOfAClientWithoutCookies` and `TestTroubleDoesNotMultiplyTheLoad`, all unchanged.
- **Cost:** A lost large Store is repeated later, by the time of the copies ahead of it.
- **Failed attempts:** None.
