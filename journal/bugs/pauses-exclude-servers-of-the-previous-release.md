# Repeated pauses excluded servers of release 0.3.0 from a write

- **ID:** transport-lead-6. **Promises:** F5. **Status:** fixed.
- **Found by:** reading. No release had this bug.
- **Symptom:** In a scripted test, a write needed one server of release 0.3.0, because two members were silent. After pauses of 4, 2.1 and 2.1 s, it took another 8.2 s. One or two pauses cost nothing.
- **Cause:** A pause counts as [a long round trip](no-write-at-a-long-round-trip.md), which extends the acknowledgement window without such servers. Silent members counted as able to replace them.
- **Fix:** A window is extended only while q members have reported an inspection to the operation, and have not failed since. A shorter window is always safe.
- **Test:** `TestWriteCountsALegacyMemberSoonAfterPauses` in internal/protocol/register; mutation `failed-member-extends-the-window`. It has not run on real processes.
- **Cost:** None known. A liar that answers without holding the version still counts, so after three pauses it can delay such a write until the window ends, for at most 8 s.
- **Failed attempts:** Counting every member that had ever answered missed one that stops after the Query.
