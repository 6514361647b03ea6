# Two liars keep a record unreadable by paging without end

- **ID:** 0.6 ballots-1, 0.6 core-8. **Promises:** F5, F6. **Status:** fixed.
- **Found by:** model-run testers of ballots and of the core.
- **Symptom:** After a write had reached four of eight correct servers, every write or read of that record timed out, and a catch-up left it undecided.
- **Cause:** Those four and the two liars made up the sources of each Prepare, so the base needed a liar's exclusion. Each liar excluded the versions that the other invented, and the bound fell with every page. A falling bound counted as progress, so the attempt never failed, and no attempt with a common minimum followed.
- **Fix:** Paging postpones a retry only if b+1 members have sent a further page since the last one. A correct member's list is finite.
  Between two retries, a Prepare sends at most 128 rounds to b or fewer members, and a catch-up collects at most 1,024 pages of one member.
- **Test:** `TestEndlessPagesDoNotProlongAPrepare` and `TestEndlessPagesDoNotProlongACollection` in internal/protocol/register. The liars of every 16th simulator seed page without end.
- **Other waits:** By the code, the others are bounded or need b+1 members: those for a small or large value, for a turn in the queue, for an invitation, for slow members and for a base's confirmation.
- **Correct members:** The limit of 128 rounds does not starve a write beside lists of 2,000 versions (`TestWriteFinishesBesideLongPendingListsOfCorrectMembers` in internal/harness/simulation). A retry renews the limit, and the next page begins at the bound.
- **Cost:** A read that pages through the lists of at most b members now also retries meanwhile. Under the attack, the first attempt lasts two retries.
- **Failed attempts:** The rule for retries alone bounded the time, but not the requests. At a round trip of 1 µs, seeds 700002647, 700018807, 700019815 and 700021015 exceeded the simulator's limit of events.
