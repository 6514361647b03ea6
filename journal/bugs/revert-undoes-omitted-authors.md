# `revert` undoes the patches that a modified client has omitted from its authors

- **ID:** 0.6 listed-8. **Status:** fixed. **Found by:** a model-run review of the manual.
- **Symptom:** A breached client applied other clients' announced patches in its batch, and named only itself. `revert` then also undid those confirmed patches.
- **Cause:** The authors of a version are its writer's claim, and `revert` trusted them.
- **Fix:** A patch reaches another writer only as an announcement, which b+1 journals report. The archive now also lists those of all clients at once, from the index by client that release 0.6.0 has written too.
  A record is a conflict if another client has announced a change of it since shortly before the suspect's first version.
- **Test:** two cases in internal/admin/forensics/plan_test.go, `TestAnnouncementsOfAllClientsAreListed` and `TestAnnouncementsThatTheFirstReleaseHasStoredAreListedForAllClients` in internal/history/archive, and `TestAnswerOfTheFirstReleaseProvesNoAbsenceOfAnnouncements` in internal/history. No test runs a modified client.
- **Cost:** One more query for each revert, which fails while an agent with an archive runs release 0.6.0. A record that was contended up to 17 minutes before the suspect's write can be a conflict.
- **Failed attempt:** The first fix stored a second index, which lacked the announcements from before the upgrade.
