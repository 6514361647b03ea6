# After lost disks, history served a patient who left the chart later

- **ID:** s1erase-3. **Status:** fixed.
- **Found by:** a model-run tester of erasure, history and revert.
- **Symptom:** A workstation read the patient's prescriptions in the versions that the recovery had lost.
- **Cause:** Versions begin again after a recovery, and every committed ETag above the departure's counted as later.
- **Fix:** A departure has its list's generation, and an archive's entry has the epoch of its Commit. A version from an earlier generation is withheld.
- **Test:** `TestDepartureAfterARecoveryWithholdsTheLostVersions` in test/e2e.
- **Cost:** Two additive fields. An agent of release 0.6.0 sends no epoch, so in a cluster that has had a recovery, its later values of such a list are withheld too.
