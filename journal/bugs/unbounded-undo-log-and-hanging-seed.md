# Pending lists had no limit in bytes, and `simulate` ignored SIGTERM

- **ID:** KB34. **Promises:** S8. **Status:** fixed, except for [import's undo log](undo-log-has-no-byte-limit.md).
- **Found by:** the limits in import-review.md and targets.md.
- **Symptom:** Abandoned writes of one record could take 256 GiB. A seed that hung kept `simulate` from exiting.
- **Cause:** A record's pending versions were bounded only by their number. A campaign waited for every seed.
- **Fix:** `simulate` abandons its seeds five seconds after a signal. A pending list is also full at 256 MiB.
- **Test:** `TestInterruptionEndsACampaignWhoseSeedHangs` in cmd/maskstore-harness. `TestPendingListHasALimitInBytes` in internal/protocol/replica.
- **Cost:** A writer that finds full lists sends its value again, as a write-back.
- **Failed attempts:** None. Neither limit can apply to write-backs: a pending version may be acknowledged, so only a completed write shortens the list.
