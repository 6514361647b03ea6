# A conditional write takes effect after `recover` has lost the version that it expects

- **ID:** simulator-20. **Promises:** F1, C1. **Status:** fixed.
- **Found by:** the simulator, in seeds 131204700 and 133102200 at f2be897.
- **Symptom:** A `PutIf` that expected an import of release 0.1.0 ended in `ErrOutcomeUnknown`. `recover` lost the import, and reads returned "not found". Then the write's value appeared.
- **Cause:** An agent's write-back had copied the proposal to the empty disks, so the accepted register survived. `recover` detects a lost base by the slot of the proposal. Absence and all versions with counter 0 share one successor, so it activated the register, and an agent finished the proposal on the absent record.
- **Fix:** `recover` leaves an accepted register undecided that has an open proposal for this shared slot, if the record or the register may be stale. `settle` fences the slot and offers the proposed value. The rule now covers [every open proposal](losing-proposal-is-published-after-recover.md).
- **Test:** `TestProposalOnALostImportIsLeftForSettle` in internal/harness/simulation, and the mutations in internal/harness/mutation/lost_imports.go.
- **Cost:** A conditional write that was creating a record when the disks were lost can need `settle` too, because a log does not name its base. Until then the record's conditional writes fail.
- **Failed attempts:** None.
