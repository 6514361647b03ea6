# `revert` undoes the patches that a modified client has omitted from its authors

- **ID:** 0.6 listed-8. **Status:** fixed, for versions that an upgraded archive has seen. **Found by:** a model-run review of the manual.
- **Symptom:** A breached client applied other clients' announced patches in its batch, and named only itself. `revert` then also undid those confirmed patches.
- **Cause:** The authors of a version are its writer's claim, and `revert` trusted them.
- **Fix:** A patch reaches another writer only as an announcement, which b+1 journals report. The archive now also lists those under one subject for all clients.
  A record is a conflict if another client has announced a change of it since shortly before the suspect's first version.
- **Test:** two cases in internal/admin/forensics/plan_test.go, and `TestAnnouncementsOfAllClientsAreListed` in internal/history/archive. No test runs a modified client.
- **Cost:** One more query for each revert, and one more key for each listed announcement. A record that was contended up to 17 minutes before the suspect's write can be a conflict.
- **What remains:** Announcements that an archive of cde44df9 has recorded are not under that subject.
