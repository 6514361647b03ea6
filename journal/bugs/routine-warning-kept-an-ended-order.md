# A routine warning kept an ended order active

- **ID:** s2import-6. **Promise:** I4. **Status:** fixed. It came with the fix of s2chart-11.
- **Found by:** a model-run tester of import's latest fixes.
- **Symptom:** Every export warned that `_pretty` is ignored. After the source's last active order had ended, the complete export exited with 0, and the order was still served.
- **Cause:** After an issue with the code `not-supported`, a type without a file did not count as complete, and nothing reported that.
- **Fix:** Import refuses such an export if the source has entries of that type, until `--empty-type` or `--allow-gap` decides.
- **Test:** `TestTypeThatTheServerMayNotSupportKeepsItsEntriesAndItsPeriod`, whose first case now requires the refusal.
- **Cost:** One refusal each time that such a source's type loses its last resource.
- **Failed attempts:** None.
