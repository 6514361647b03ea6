# Slow server clocks misdate an archive's gap

- **ID:** s1disk-3. **Status:** open, and new since cde44df9. **Found by:** a model-run tester of the fixes of old disks and of the archive.
- **Symptom:** Four of the first six servers that return from an outage are 45 s slow. History then omits a write outside every gap.
- **Cause:** The fix of 0.6 archive-16 prefers the median of the first 2b+1 clocks to the archive's own.
- **Fix:** None attempted. While the host and the servers disagree, an outage should cover both times.
- **Test:** `TestMinorityOfSlowClocksDoesNotSetTheArchivesTime`, an expected failure
