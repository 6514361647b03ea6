# `recover` did not ask the servers that earlier epochs of an unfinished change had removed

- **ID:** admin-10. **Promises:** T6. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** Three running servers held a record, and it read as not found after the recovery.
- **Cause:** The survey added only the member that departs in the current epoch, and the map had no address for the others.
- **Fix:** The map names the first epoch of an unfinished change, and its history keeps addresses. `recover` and `settle` list every member since then. A version that only they hold leaves the record undecided, and `settle` offers it.
- **Test:** `TestRecoverUsesTheMembersThatEarlierEpochsRemoved` in internal/harness/simulation; mutation `survey-omits-former-members`. The find's reproduction and its control pass, with `--accept-data-loss` added to `recover`.
- **Cost:** A dead server that the change has removed needs `--ignore`. A change that release 0.3.0 began is not covered.
- **Failed attempts:** Letting b+1 of them vouch [admitted forgeries](settle-stores-forgery-of-retired-servers.md).
