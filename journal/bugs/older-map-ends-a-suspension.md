# A map from before a recovery ended its suspension

- **ID:** tools4-7. **Promises:** R3, T7, M8. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After the loss of all disks, `recover` ran in an old copy of the administrator's directory. A returning agent had a higher epoch, and lost records read as not found.
- **Cause:** A server accepts any higher epoch, whatever its ancestry.
- **Fix:** If that map lacks the recovery, the server makes the suspended partitions incomplete.
- **Test:** `TestMapFromBeforeARecoveryEndsNoSuspension` in internal/harness/simulation; mutation `unrelated-map-ends-a-suspension`. The find's reproduction and its control pass.
- **Cost:** `recover` must then run again.
- **Failed attempts:** On paper. Requiring the agents' answers would not cover a workstation with that map.
