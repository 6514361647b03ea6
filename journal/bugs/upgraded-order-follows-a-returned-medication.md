# An order from before the upgrade gets the strength of a returned Medication

- **ID:** s2import-13. **Status:** fixed.
- **Found by:** a model-run tester of import and restore.
- **Symptom:** Release 0.6.0 has imported 5 tablets of version 1, which is 1 mg. The source deletes the Medication, and exports it again with 5 mg. Import exits with 0, and serves 5 tablets of 5 mg. So does a complete export with the same order and 5 mg without a `versionId`. Both are conflicts if this release has imported the order.
- **Cause:** `pinMedications` in `fhirimport/merge/medication_pins.go` sets `changesDrug` only for a replaced entry, not for a deletion or an arrival. An order that regains its version counts as written by the source.
- **Fix:** The drug counts as changed unless the list has both the version that the author saw and one with the same drug. That covers a deletion and a return.
  If the new Medication states no version, a reference that an earlier release has stored counts as unchanged, so the order keeps the replaced Medication.
- **Test:** `TestOrderOfAnEarlierReleaseFollowsNoReturnedMedication` and `TestOrderThatRegainsItsVersionFollowsNoUnversionedMedication`.
- **Cost:** The deletion of such an order's Medication is `both-changed` instead of `missing-medication`.
