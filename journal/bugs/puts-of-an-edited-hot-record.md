# Puts of an edited hot record wait in the queue

- **ID:** hot-1. **Status:** open.
- **Found by:** `scenarios/hot-mixed.toml`, in the runs in which a conditional write succeeds.
- **Symptom:** At 100 Puts a second and round trips of 2 to 30 ms, their p99 is 132 to 152 ms. Release 0.4.0 takes 60 ms.
- **Cause:** Once a record has a request table, a plain write needs an exclusive ballot. A contending one sends a declined Query and a ticket, and then waits for another writer's Prepare, Store and Commit.
- **Fix:** None yet. [Two smaller changes](../hot-record-reads.md#the-early-delivery-that-never-ran) lowered the median from 96 to 81 ms. A declined Query that also takes the ticket would save one round. Only shared ballots that carry the table would restore two round trips, and their first prototype made reads up to 40 times slower.
- **Test:** `TestPutsOfAnEditedHotRecordTakeTwoRoundTrips` in internal/harness/simulation is an expected failure.
