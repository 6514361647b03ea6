# A restore put a Patient beside a list that an unbind had emptied

- **Status:** fixed (s1chart-3, s1chart-4).
- **Found by:** a model-run tester of charts.
- **Symptom:** Patients were unbound, or bound again, during an export, or they were unbound between a backup and a loss of disks. After the restore, a fifth of the allergic patients read as having no allergies.
- **Cause:** An unbind leaves an empty Bundle, which nothing distinguished from a list that its source had emptied.
- **Fix:** The list records [the departure](../binding-marks.md). Export starts again or reads the list after its `Patient`, and restore skips a `Patient` that precedes the departure.
  Release 0.6.0 recorded no departure, so restore also [marks an emptied list](../restored-persons.md) before it adds the `Patient`.
- **Test:** `TestRestoreAddsNoPatientBesideAListThatAnEarlierReleaseHasVacated`, `TestRestoreSkipsAPatientThatLeftDuringTheExport`, `TestExportReadsAVacatedListAfterItsPatient` and `TestRestoreAfterLostDisksSkipsThePatientOfAVacatedList` in internal/admin/fhirimport.
- **Cost:** See the rule.
- **Failed attempts:** None was built. A check in the gateway was rejected, because a vacated list is the true answer for a returning patient without allergies.
