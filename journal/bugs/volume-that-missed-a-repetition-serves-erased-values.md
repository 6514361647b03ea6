# A volume that has missed a repetition serves the returned erased value

- **ID:** s4gate-6. **Promises:** ER4, ER7. **Status:** open. Release 0.6.0 has it too. It remains of [recover-archives](recover-leaves-an-erased-value-in-a-stopped-archive.md).
- **Found by:** a model-run tester of erasure, revocation and moves, on real processes.
- **Symptom:** After lost disks, `settle` chose an erased value. One agent ran on an empty directory while `recover --accept-data-loss`, or a restore, repeated the erasure and exited with 0.
  After the volume's return, `erase status` exited with 0. Once the other agent had stopped, a client read the value with `get --version`.
- **Cause:** A repetition changes no digest, so the returned volume counts as current. The empty archive has answered in its place, and the log has dropped its pending keys.
- **Rule that would fix it:** Each repetition that deletes a value changes the expected digest, as by a counter in the list of erasures. No suspension would then need the archives either.
- **Failed attempt:** A repetition kept its pending keys while any archive was outdated. In one run on real processes, `erase status` then exited with 1, but a client still read the erased value.
  Clients do not see the pending keys, and the returned volume has the expected digest. The empty directory also cannot be told from a lost archive, so waiting for the volume could suspend the cluster forever.
- **Rejected without a trial:** A later start time of the erasure would change the digest in today's format. But restore orders backups and erasures by that time, so it could skip new values as erased ones.
  A counter changes the format of the list and the digest that every client computes, which was too large a change for this release.
- **Test:** `TestVolumeThatHasMissedARepetitionIsOutdated` in test/e2e is an expected failure.
- **Since 0.8.0:** An erasure [is final](../final-erasure.md). docs/known-issues.md says what remains of this bug.
