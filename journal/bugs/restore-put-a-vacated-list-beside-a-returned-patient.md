# Restore put a vacated list beside a patient who had returned

- **ID:** s2ops-7. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After lost disks, about a quarter of the returned patients had no allergies.
- **Cause:** Restore looked for a departure only in the surviving list, and not in the backup's.
- **Fix:** That of [s2client-17](restored-departure-reads-as-empty.md). It now also covers a list that release 0.6.0 has emptied, a stale survivor, and a backup without a `Patient` record.
- **Test:** `TestRestorePutsNoVacatedListBesideAPatientThatHasReturned`, `TestRestorePutsNoVacatedListBesideAChartsFirstPatient`.
- **Cost:** A surviving empty list is marked too if the returned patient has no such resources.
