# A record refused every conditional write, and `status` showed nothing

- **ID:** KB21. **Promises:** F5, T1. **Status:** fixed.
- **Found by:** an earlier model-run review; a model-run tester then showed it on real processes.
- **Symptom:** After a killed `settle`, or a proposal that arrived after a `recover`, every patch failed while `status` exited with 0.
- **Cause:** An auxiliary register was ahead of its record, which nothing reported.
- **Fix:** A killed `settle` leaves its record suspended, which `status` lists. A proposal of an earlier generation is never sent ([generations](../generations.md)).
- **Test:** `TestSettleKilledAtAnyRequestLeavesNoHiddenBlock` and `TestConditionalWritePausedAcrossARecoveryReplacesNoLaterEdit` in internal/harness/simulation, and `TestSuspendedRecordFailsTheStatus` in internal/admin/status. The find's reproduction and its control pass, with `--accept-data-loss` added to `recover`.
- **Cost:** A record that release 0.3.0 has blocked still needs `settle --key`.
- **Failed attempts:** None. No client repairs such a record, because skipping a closed slot could give it two winners.
