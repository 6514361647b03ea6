# `revert` stored a stale or refused value, or undid earlier writes

- **ID:** 0.6 promises-4, 0.6 archive-2, 0.6 archive-9. **Status:** fixed. **Found by:** model-run testers of the promises and of the archives, on real processes.
- **Symptom:** With exit code 0, `revert` stored a value whose write had got 412 (promises-4), restored "no allergies" over a write that the archive had missed (archive-2), and undid writes from before `--since` (archive-9).
- **Cause:** History believed the base that a paused blind write named, although it was stored on another. The plan read `Gaps` but not `Since`. It never compared a version's time with `--since`.
- **Fix:** [The rules of evidence](../history-evidence.md), which also have the cost. The scripts of archive-9 had passed already, because a new archive skips the journals' earlier entries; the plan now checks the time too.
- **Tests:** `TestMissingEvidenceNeverChangesADefiniteResult`, `TestRevertRestoresOnlyBeneathTheClientsOwnVersions`
