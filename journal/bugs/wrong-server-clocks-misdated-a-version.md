# Wrong server clocks misdated a version

- **ID:** unobserved-clocks. **Status:** fixed while an archive runs, and for up to b+1 wrong clocks while it does not. **Found by:** leads of model-run testers of archives, then a unit test. It was not shown on real processes.
- **Symptom:** Three of the five members that reported a write first were an hour slow or fast, and the version had their time.
  By reading, a slow one precedes the `--since` of `revert`, which then keeps or restores a thief's value. A fast one follows a later gap, so that `revert` can restore a stale value.
- **Cause:** The archive measures one random group a minute, and widens only the gaps. It missed other groups, and a step that was undone between two measurements.
- **Fix:** An entry has appeared between the archive's previous request for that journal and the present reply. A time that is over 1 s outside that period is replaced with the nearer end, before the median is taken.
  That applies only while the host's clock agrees with the measured median. A restarted archive keeps the times that it has stored.
  If that period is unknown or longer than a minute, a version gets a time only once 2b+1 reports agree within 1 s, or 3b+1 have arrived, as for a completed write.
- **Test:** `TestWrongServerClocksDoNotMisdateAVersionBesideARunningArchive` in internal/history/archive.
- **Cost:** If the host and the servers were equally wrong, and only the servers are corrected, versions keep the wrong time until the next measurement.
  An unobserved write with fewer than 3b+1 reports that disagree has no time.
- **Open:** A write from a time in which an archive was stopped or cut off has only the bounds of that outage, and after a stop no lower one. A history takes the time from the first archive that has one.
  While the host's clock differs from the median, no bound applies. Four wrong reports among the first seven then decide. `TestSlowServerClocksDoNotMisdateAVersionWhileTheArchiveIsStopped` passes with three, and is the expected failure with four.
- **Rejected:** A lower bound from the checkpoint of an earlier process. If all clocks were set back meanwhile, it would date good writes later, and `revert` would undo them.
  A journal with each entry's monotonic age would close the rest. That changes the wire format, and was not built.
