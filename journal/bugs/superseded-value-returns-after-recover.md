# A restart after `recover` revived a superseded value

- **ID:** disks-1, core1-1. **Promises:** B2, B3, B5, A9. **Status:** fixed.
- **Found by:** a model-run tester of storage.
- **Symptom:** A record's last value was corrupt on every survivor. After `recover`, a new write was acknowledged. After a rolling restart all ten servers returned an older value, for good.
- **Cause:** A corrupt committed version was discarded only from memory. Its commit entry was all that voided the older entries, and compaction dropped it. The new write had counter 1, so replay preferred the old one. If the commit entry survived, it voided the new write instead.
- **Fix:** The activation of a partition saves each discarded version that was not stored again, with the log's end at the time of the discard. Replay ignores the record's entries before that position, up to that version. The discard of a new member's copy ahead had the same gap for entries that compaction had copied, and uses the same list.
- **Test:** `TestLowerVersionAfterADiscardedOneSurvivesRestarts`, `TestWriteAfterAPowerLossIsNotTakenForADiscardedVersion` and `TestDiscardedCopyAheadDoesNotReturnWithTheCurrentEpoch` in internal/protocol/replica; three mutations in internal/harness/mutation/discards.go.
- **Cost:** Metadata with such a list has format version 2, so that server cannot return to release 0.3.0.
- **Failed attempts:** The first design saved the entry at each discard. A zeroed segment would then rewrite a growing manifest 30,000 times, although a catch-up replaces nearly every version. It also ignored that the log can lose its end, which would have voided later writes; replay now lowers the position.
