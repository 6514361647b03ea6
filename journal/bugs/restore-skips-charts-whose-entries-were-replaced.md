# A restore after lost disks skipped charts whose person had not changed

- **Status:** fixed (s1chart-5), also [after an unbind](restore-skips-clients-lists-of-an-unbound-patient.md). No release had it.
- **Found by:** a model-run tester of charts.
- **Symptom:** The source replaced each patient's only prescription after the backup. After lost disks, restore skipped 9 of 120 charts as `other-person`, and the next import made those patients read as having no allergies.
- **Cause:** The fix of 0.6 restore-8 took the replacement of all imported entries of a list for a change of person.
- **Fix:** Restore requires a [departure time](../binding-marks.md) in that list.
- **Test:** `TestRestoreAfterLostDisksReturnsAChartWhoseEntriesWereReplaced` and `TestRestoreAfterLostDisksReturnsAChartWhoseUnbindWasUndone` in internal/admin/fhirimport.
- **Cost:** See the rule.
- **Failed attempts:** None was built. A mark on each skipped list was rejected, because it would still withhold the backup's data, and no import would remove the mark from a client's list.
