# The calls of one congested client declined each other without end

- **Status:** fixed. **Found by:** seed 37 with `--small-tables --ballots from-start`, once the agents' exchange of positions had changed its run.
- **Symptom:** Six updates of one record, from a client with two slots and beside three liars, made no progress for a minute. Every correct server declined every Prepare.
- **Cause:** Each Prepare waited about 700 ms for a slot of its client, and its ticket was renewed for only one lease of 250 ms. Polls need no slot, so the other calls' fresh tickets were always ahead of the Prepare, whose own had expired.
- **Fix:** After three declined turns, a call renews its ticket for twice its last attempt, up to 5 s.
- **Test:** `TestTicketOutlastsTheWaitOfItsPrepareInTheClient`. A simulator script with one slot and two silent members did not reach the state.
- **Cost:** Such a call can delay the other writers of its record for that long. No round trip or format changes.
