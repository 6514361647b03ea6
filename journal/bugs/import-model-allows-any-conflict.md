# Import's model test had no patient map, restore, Medication or reused ID, and allowed any conflict

- **ID:** KB40, second part. **Promises:** I4, I11, I12. **Status:** fixed.
- **Found by:** the limits in import-review.md.
- **Symptom:** Over twenty ordinary sequences left a wrong chart although the model passed.
- **Cause:** It drew only allergies with shared patient IDs.
- **Fix:** A second model draws all of these, with Patients, exports of another person, kills, resolutions, undos and backups that overlap imports. It
  has one source with a correct clock, and so can reject unexpected conflicts. After a change of the map, it allows a dispute in each used chart whose
  patient changes. It found bugs/restored-mark-selects-wrong-bases.md, bugs/found-row-hides-complete-export.md and
  bugs/clients-entry-invalidates-resolution.md.
- **Test:** At 649a390, `TestOperatorGetsOnlyExpectedConflictsAndCorrectCharts` passed 50,000 new seeds, from 810000000. A tester's unchanged fuzzer
  of the real commands passed 239 of 239 there, from 8810000 and 8910000, with 1,646 interruptions and 1,789 dry runs, but without server faults.
  Before, it had found bugs/import-yields-to-undone-state.md. Its seven failures at ac77a3a were the rest of bugs/dry-run-omits-pending-writes.md. At
  db309fa, the first model passed 1,000 new seeds, and the fuzzer 54 that begin with release 0.3.0.
- **Cost:** About 0.35 CPU-seconds a seed.
- **Failed attempts:** None.
