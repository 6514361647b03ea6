# Slow server clocks misdate an archive's gap

- **ID:** s1disk-3. **Status:** fixed. It was new since cde44df9. **Found by:** a model-run tester of the fixes of old disks and of the archive.
- **Symptom:** Four of the first six servers that return from an outage are 45 s slow. History then omits a write outside every gap.
  By reading, three slow or fast clocks near the archive could also put a gap before an earlier version, so that `revert` restored a stale value.
- **Cause:** The fix of 0.6 archive-16 preferred the median of the first 2b+1 clocks to the archive's own, and dated each gap by that one time.
- **Fix:** The median is of all members that answer, and only a write quorum can overrule the host's clock. The archive stores the periods in which the host or b+1 servers differed from its time, or in which that time stepped.
  It widens each gap in such a period by that difference. It does so after counting the missing members, because widened outages of single members would make a rolling restart a gap.
  If the host's clock is then corrected, the archive forgets its difference.
- **Test:** `TestMinorityOfSlowClocksDoesNotSetTheArchivesTime` and `TestGapContainsItsWritesByEveryClock` in internal/history/archive
- **Cost:** While the host or b+1 servers are ahead, history is incomplete for that long after a gap. An archive with a wrong clock opens only once a group has a write quorum. The stored coverage has a further field, which cde44df9 ignores.
- **What remains:** The archive measures one random group a minute. A step that is undone between two measurements is [handled for each version](wrong-server-clocks-misdated-a-version.md).
- **Failed attempts:** A widened gap first swallowed the archive's first covered period, and so was no longer reported. The script of 0.6 archive-16 showed that.
