# A plain write dropped the stamp, and a repetition erased later writes

- **ID:** s3core-1. **Promises:** C8, C9. **Status:** fixed. **Found by:** a model-run tester of the core.
- **Symptom:** Two liars omitted their clocks, two members had missed the edits, and two were cut off. After a plain write with a slow clock, a repeated request replaced a later value.
- **Cause:** A member without a table sent no clocks in reply to a Query. With four readings, the writer and one slow server decided the time. The table's times were lowered to it, and stored without a stamp.
- **Fix:** A writer that cannot stamp a table lowers no time. If it cannot measure the table's age either, nothing expires, unless no member at all reports an uptime. A correct member that vouches for a table always does. The fix of server-clocks had already made the script pass, because it revives an unstamped table.
- **Test:** `TestWriteWithOneReadingExpiresNothing` and `TestWriteThatCannotStampTheTableLowersNoTime` in internal/protocol/requesttable.
- **Cost:** An upgraded client expires no ID while only one to four members of a group are upgraded.
- **Failed attempts:** Every reply to a Query could have the clocks. With those 24 bytes, `TestWriteBehindALongQueueTakesLittleLongerThanItsCopies` took 18.0 copies instead of 15.6 in one seed, and `TestSlowLinkAndLiarDelayNoContendedOperation` had a read p99 of 48 ms instead of 4. Both exceed their limits. Why so small a change does that was not traced.
