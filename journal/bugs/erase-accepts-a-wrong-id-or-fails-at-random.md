# `erase` accepted a wrong ID, or failed at random

- **ID:** 0.6 user-6, 0.6 restore-13. **Status:** fixed. **Found by:** model-run testers of the manual and of restore, on real processes.
- **Symptom:** `erase --patient 1,2 --yes` exited with 0, erased nothing, and barred that ID from imports for good (user-6). Beside an agent without an archive, large erasures failed with `broken pipe` (restore-13).
- **Cause:** The command listed the erasure before it looked for a record. The agent answered without reading the request.
- **Fix:** A target without a record, an archived value or an earlier erasure needs `--allow-unknown`. The agent decodes the request first.
- **Test:** `TestEraseRefusesWhatItCannotFinishOrFind`
- **Cost:** 69 more reads for each patient, and a second scan if a patient has no list.
- **Of the same kind:** 0.6 user-7, a clean report for a mistyped client, was fixed by `CheckIssued`.
