# Undecided or lost chunks refuse a busy record's new requests

- **ID:** lost-chunks. **Status:** open. It costs availability, and gives no wrong answer.
- **Found by:** recoveries on real processes, with six servers of which four or five had lost their disks under about 500 patches a second.
- **Symptom:** `recover` listed 5 to 21 chunks of one record as undecided. Beside them, `export` had not ended after 120 s. After `settle --delete`, every new write without an expected ETag got 504, while writes with `If-Match` succeeded. After 16 minutes all writes succeeded again. A restore of a backup from that period then renewed the refusals, although it skipped the record.
- **Cause:** A chunk is an ordinary record, so its vote needs b+1 holders. A lost chunk may have any ID, so no unanchored request can be proven new until the chunk expires.
- **Possible fix:** The digest in the record's vouched table proves a chunk that only one server holds. `recover` could copy such a chunk without a vote, and `export` could skip an undecided one.
- **Test:** `TestLostChunkMakesTheOutcomeUnknown` in internal/protocol/proposer covers the refusal.
