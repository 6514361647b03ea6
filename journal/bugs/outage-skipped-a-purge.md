# An outage or a full disk made a server skip a purge

- **ID:** 0.6 listed-12. **Status:** fixed for every server that runs.
- **Found by:** a model-run reader of the manual's limits.
- **Symptom:** A segment whose day fell into an outage kept an erased value for six more days, and again after each such outage.
- **Cause:** A segment was due only while the clock was within its window.
- **Fix:** A segment stays due once a window has found it with a released value, or has ended since the last check. The side file `PURGED` has the earliest such check that no compaction has followed.
  A start that finds no valid file, as after the upgrade, takes the newest modification time of the segments, and saves that before its first append.
- **Tests:** `TestPurgeThatAnOutageHasMissedIsDueAtTheStart`, `TestPurgeThatAnOutageHasMissedStaysDueAfterARestart` and `TestRestartRepeatsNoWindowThatFoundNothingToPurge` in internal/storage.
- **Cost:** After an outage of six days, a server compacts every segment with a released value. It writes 16 bytes with two syncs every 10 minutes, and a restart can repeat the windows of those minutes. Release 0.6.0 ignores the file.
- **Failed attempt:** The first fix used only the modification time, which any append renews. A restart then forgot that a segment was due. That can still happen if the disk has no room for the file at the first start after the upgrade.
- **Limit:** Backups, stopped servers and unused archive volumes keep their ciphertext, because no program reaches them. Tombstones keep their keys.
