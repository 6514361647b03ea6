# An order from before the upgrade gets the strength of a returned Medication

- **ID:** s2import-13. **Status:** open.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** Release 0.6.0 has imported 5 tablets of version 1, which is 1 mg. The source deletes the Medication, and exports it again with 5 mg. Import exits with 0, and serves 5 tablets of 5 mg. So does a complete export with the same order and 5 mg without a `versionId`. Both are conflicts if this release has imported the order.
- **Cause:** `pinMedications` in `fhirimport/merge/medication_pins.go` sets `changesDrug` only for a replaced entry, not for a deletion or an arrival. An order that regains its version counts as written by the source.
- **Proposed rule:** Treat a deletion as a change of the drug, and an order that only regains its version as unchanged.
- **Test:** `TestKnownBugOrderOfAnEarlierReleaseFollowsAReturnedMedication`.
