# A reinstalled server was a suspect as soon as it was added again

- **ID:** admin-16. **Promises:** A9. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After a quarantine, `status` named the new server under the old ID, and `--can-stop` counted it as failed.
- **Cause:** Servers kept accusations for 24 hours, and clients and agents kept their proofs, whatever the map.
- **Fix:** Each finding has its epoch, and is dropped once the map's history shows a later addition of that ID.
- **Test:** `TestReadmittedServerIsNoSuspect` in internal/harness/simulation. The reproduction on real processes and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
