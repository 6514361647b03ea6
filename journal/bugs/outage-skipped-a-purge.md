# An outage or a full disk made a server skip a purge

- **ID:** 0.6 listed-12. **Status:** fixed for outages and a lack of space; the other parts are open.
- **Found by:** a model-run reader of the manual's limits.
- **Symptom:** A segment whose day fell into an outage kept an erased value for six more days, and again after each such outage.
- **Cause:** A segment was due only while the clock was within its window.
- **Fix:** A segment stays due once a window has found it with a released value, or has ended since the last check. A start takes the newest modification time of the segments for that check.
- **Test:** `TestPurgeThatAnOutageHasMissedIsDueAtTheStart` in internal/storage.
- **Cost:** After an outage of six days, a server compacts every segment with a released value.
- **Open:** A restart forgets that a segment is due, until its next window: any append renews the modification time, and the manifest has no time of the last purge. `TestPurgeThatAnOutageHasMissedStaysDueAfterARestart` is the expected failure.
  Backups, stopped servers and unused archive volumes keep their ciphertext, because no program reaches them. Tombstones keep their keys.
