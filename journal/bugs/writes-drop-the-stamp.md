# A write drops its table's stamp, so requests expire early or late

- **IDs:** s4stamp-1 to s4stamp-4. **Promises:** C8 and C9 under F4, N16, and the 15 minutes of an equal FHIR create. **Status:** fixed. **Found by:** a model-run tester of the first rule for [early clock readings](early-clock-readings-expire-request-ids.md), which has caused all four.
- **Common cause:** `newNextStamp` returns no stamp unless 2b+1 readings look simultaneous. If three or four wall clocks are over 2 s ahead, they are the latest ones, and too few for the first set.
  The second set has only members of the old stamp, so it shrinks with each other quorum, and is empty after a restart. About every fourth replacement then stores no stamp. The offset and the cutoff are lost with it.
- **s4stamp-3:** Five servers are 15 minutes slow, and the voted time depends on which members answer. On hot records, 10 of 576 repeated patches applied twice within 5 minutes.
  Without a next stamp, `AlignTimes` omits a negative shift, so the earlier entries are in the future of the new one. The next writer with the later time takes those for the newest, and ages the new entry by the difference.
  `EvictEntries` stops at the first unexpired entry, so the ID is lost only once 1,024 entries follow it.
- **s4stamp-2:** Seven servers are 16 minutes slow. A table without a stamp has no offset, so [release 0.6.0 expires its entries](earlier-release-expires-ids-that-slow-servers-dated.md) at once. 56 of 300 repeated PUTs erased five patches.
- **s4stamp-1:** Three servers are 5 s ahead. The tag of a write without a stamp does not age until the next write. Six hours later, an equal order got 409 on 9 of 40 lists, and on 25 of 40 if a rolling restart had preceded the first order.
  If the gateway's clock is also 20 minutes slow, each dropped stamp renews all requests by that lead. With a create a minute, 10 of 10 lists still had a tag after 40 minutes.
- **s4stamp-4:** All clocks are correct. A writer pauses for 4 s between two replies, and its stamp has all readings, corrected by that duration. For the next writer, three early members prove 4 s more than the others, so the others fall below `minElapsed`.
  That write stores no stamp, and 12 of 80 lists refused an equal order hours later.
- **Fix:** That rule is taken back. A new stamp has every reading again, and [raises the early ones](../request-ages.md#readings-from-different-times). No wall clock takes part.
- **Cost:** A part of s4core-2 is open again.
- **Tests:** dropped_stamp_test.go in internal/protocol/requesttable has one for each.
