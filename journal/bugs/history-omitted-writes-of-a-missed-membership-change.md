# A history omitted writes from a membership change that its archive had missed

- **ID:** 0.6 archive-1. **Status:** fixed.
- **Found by:** a model-run tester of archives.
- **Symptom:** After the cluster grew during an archive's stop, histories omitted a write, and reported a gap at another time.
- **Cause:** Servers return their journals under any map. The archive read the old members, got the new map, and dated the change at its last read.
- **Fix:** A change counts from the start of the archive's last stop or pause, if that has just ended.
- **Tests:** `TestMembershipChangeDuringAnInterruptionIsAGapFromItsStart` in internal/history/archive.
- **Cost:** A change within 24 s after a pause may give a longer gap than it needs.
