# A patch that began after a `settle` could end with an unknown outcome

- **ID:** none. **Promises:** F5. **Status:** fixed.
- **Found by:** the simulator, once it no longer excused every error of a record with a fence.
- **Symptom:** A waiting patch returned `ErrOutcomeUnknown` after a blind write, without any fault.
- **Cause:** A chain fence leaves a log with dropped entries and no others. The call could not tell that they were dropped before its range.
- **Fix:** The call remembers the dropped count when it announces the patch. An unchanged count shows that its range is whole.
- **Test:** `TestPatchAfterAChainFenceSurvivesABlindWrite` in internal/harness/simulation; mutations `earlier-fence-hides-an-outcome` and `later-fence-hides-no-outcome`.
- **Cost:** None known.
- **Failed attempts:** None.
