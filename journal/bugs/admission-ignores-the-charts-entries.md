# A chart admits a patient beside another person's entries

- **ID:** 0.6 review-1, 0.6 review-2, 0.6 review-3, 0.6 review-4, 0.6 import-mix-1 and 0.6 refused-1. **Promises:** that no chart mixes two persons. **Status:** fixed.
- **Found by:** the random tests of bindings, and a model-run review that reduced their five seeds.
- **Symptom:** A chart had two persons' entries after a swap that followed an undo and a restore, after an import that followed a killed `unbind`, after a repeated undo beside another source's confirmation, and during the undo of an import that had finished a killed swap.
- **Cause:** No admission read which imported entries the lists had. Guards for these four sequences left others open, such as a restore of entries whose run was undone.
- **Fix:** [One rule](../admission-to-a-chart.md) reads the lists.
- **Test:** `TestNoInterleavingMixesTwoPersons` checks the charts after every write, and failed for 4 of 300 seeds before the fix. `TestInterleavedCommandsMixNoPersons` has the reduced sequences, and admission_test.go has the fence and the race of two sources. All are in internal/admin/fhirimport.
- **Cost:** A swap takes two commands.
- **Failed attempts:** One guard for each sequence.
