# A needless `recover` leaves a register undecided

- **ID:** simulator-32. **Promises:** F5. **Status:** fixed.
- **Found by:** the simulator, in seed 131251628 with `--patches` at 76b0fd3.
- **Symptom:** With one liar and one old disk, all five correct members stayed incomplete for a register, although they had the same committed version. A conditional write stalled.
- **Cause:** A server lists a record as incomplete if it has more pending versions than a listing holds: 4,096, or one in this seed. `recover` took four such active members for members without data, so too few sources excluded the liar's forgery. It suspended the partition and made the register incomplete on every member, which left an agent no source. Without a liar, it suspended the partition and reported the record as possibly stale.
- **Fix:** For each such entry of an active partition, `recover` sends a Read. If the record is active, the verdict uses the reply's highest versions. It still selects the version from the listings, in which a truncated entry excludes nothing. `settle` is unchanged: it asks for a choice if too few members have a complete listing of the record.
- **Test:** `TestRecoverCountsAnActiveMemberWithATruncatedListingAsASource` and `TestRecoverCountsNoIncompleteRecordOfAnActivePartitionAsASource` in internal/harness/simulation; mutations `recover-takes-a-truncated-listing-for-lost-data` and `recover-takes-an-incomplete-record-for-a-source`.
- **Cost:** One Read for each such record and member. If it fails, the member is no source, as before.
- **Failed attempts:** None.
