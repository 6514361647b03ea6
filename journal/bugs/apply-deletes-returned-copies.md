# A membership change during a suspension deleted the copies on a returned disk

- **ID:** recovery6-2. **Promises:** T6, R3. **Status:** fixed.
- **Found by:** a model-run tester of the recovery's fixes.
- **Symptom:** `cluster apply` exited with 0, and 10 or 11 of 24 records then read as not found.
- **Cause:** Members that `recover` had activated without data satisfied the check before the closing epoch, in which a former member deletes its copies.
- **Fix:** While a recovery suspends partitions, `cluster apply` signs no epoch that changes more than addresses. The check is in the command, so `cluster apply` of release 0.3.0 lacks it.
- **Test:** `TestOnlyAddressesChangeDuringTheSuspensionOfARecovery` in internal/harness/simulation; mutation `membership-changes-during-a-suspension`. The find's reproduction and its control pass.
- **Cost:** A membership change, even a running one or the removal of a breached site, must be repeated after the suspension.
- **Failed attempts:** None.
