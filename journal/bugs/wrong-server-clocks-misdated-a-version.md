# Wrong server clocks misdated a version

- **ID:** unobserved-clocks. **Status:** fixed, once the upgrade to 0.8.0 is finished. **Found by:** leads of model-run testers of archives, then a unit test. It was not shown on real processes.
- **Symptom:** Three of the five members that reported a write first were an hour slow or fast, and the version had their time.
  By reading, a slow one precedes the `--since` of `revert`, which then keeps or restores a thief's value. A fast one follows a later gap, so that `revert` can restore a stale value.
- **Cause:** The archive measures one random group a minute, and widens only the gaps. It missed other groups, and a step that was undone between two measurements.
- **Fix:** An entry has appeared between the archive's previous request for that journal and the present reply. A time that is over 1 s outside that period is replaced with the nearer end, before the median is taken.
  That applies only while the host's clock agrees with the measured median. A restarted archive keeps the times that it has stored.
  If that period is unknown or longer than a minute, a version gets a time only once 2b+1 reports agree within 1 s, or 3b+1 have arrived, as for a completed write.
- **Test:** `TestWrongServerClocksDoNotMisdateAVersionBesideARunningArchive` in internal/history/archive.
- **Cost:** If the host and the servers were equally wrong, and only the servers are corrected, versions keep the wrong time until the next measurement.
  An unobserved write with fewer than 3b+1 reports that disagree has no time.
- **Fix in 0.8.0:** Those bounds missed an archive's outage, and a host whose clock differed from the median. Four wrong reports among the first seven then decided.
  A journal now stores each entry's uptime, and a page has the server's present clock. The archive shifts the page's times by as much as that clock lies outside its own request.
  So a right clock keeps its precision on a slow link, and an entry needs no further byte. `TestWrongServerClocksDoNotMisdateAVersionWhileTheArchiveIsStopped` has ten wrong clocks and two liars.
- **Limit:** The archive's own time is still the median of a group. If most clocks are equally wrong, so are its versions and gaps.
- **Rejected:** A lower bound from the checkpoint of an earlier process. If all clocks were set back meanwhile, it would date good writes later, and `revert` would undo them.
