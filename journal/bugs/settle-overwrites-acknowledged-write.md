# `settle` overwrote a write that was acknowledged while it ran

- **ID:** KB5. **Promises:** B2. **Status:** fixed.
- **Found by:** an earlier model-run review; a model-run tester then showed it on real processes.
- **Symptom:** Silent members returned while the Stores of the choice were delayed. A patch succeeded, and the choice then replaced it.
- **Cause:** Only the abstention of members kept clients out, and any agent could end that.
- **Fix:** Servers refuse the record while the map suspends it, and `settle` lists it again under that map ([generations](../generations.md)). If a higher version has become vouched, it accepts no other choice.
- **Test:** `TestNoWriteIsAcknowledgedWhileSettleStoresItsChoice` and `TestSettleKeepsAWriteFromJustBeforeItsSuspension` in internal/harness/simulation; mutations `server-ignores-a-suspension`, `settle-ignores-a-new-write` and `settle-trusts-old-servers`. The find's reproduction and its control pass.
- **Cost:** Two epochs and a second pass for each 128 records. The record is unavailable meanwhile, even if it was readable.
- **Failed attempts:** Failing whenever the vouched version had changed let liars block `settle` for good: in simulated seeds, they withheld their votes in one pass and gave them in the next.
