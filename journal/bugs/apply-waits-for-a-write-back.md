# `cluster apply` waited without end for a write-back that needed its next step

- **ID:** admin-6, core2-7. **Promises:** M4, M5. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** With four full disks and one refused overwrite, replacing the four servers never got past its first epoch.
- **Cause:** The record was undecided on the new member, because only seven members had space for its write-back. A step waited for every undecided record.
- **Fix:** After a stall, a step that is not the last goes on if the new member lacks only undecided records, and x members of its groups have none.
- **Test:** `TestChangeReplacesMembersThatRefuseAWriteBack` in internal/harness/simulation; mutation `step-waits-for-undecided-records`. The reproduction on real processes and its control pass, but a writer now stores nothing beside four full disks, so only the test reaches this state.
- **Cost:** Such a step takes 30 s.
- **Failed attempts:** The first fix required q such members. Each deferred member lowers that count, so a model-run tester made the second step hang by stopping one server.
