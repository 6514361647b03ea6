# `audit` misdates reads after an archive's restart

- **ID:** WB27, and that part of 0.6 listed-9. **Status:** open. **Found by:** a model-run reading of the limits that were added to the manual of release 0.6.0.
- **Symptom:** The reads since about half a minute before the archive's stop have the time of its restart. That period is reported as a gap.
- **Cause:** A journal has no time for a read, so the archive takes the time at which it confirms one.
- **Fix:** None. [A time in each entry](../history-limits.md#neither-removed-nor-proved) would change the wire format, and was not built.
- **Test:** None, because no test can give a journal's read a time.
