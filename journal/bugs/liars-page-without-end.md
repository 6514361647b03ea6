# Two liars keep a record unreadable by paging without end

- **ID:** 0.6 ballots-1, 0.6 core-8. **Promises:** F5, F6. **Status:** fixed.
- **Found by:** model-run testers of ballots and of the core.
- **Symptom:** After a write had reached four of eight correct servers, every write or read of that record timed out, and a catch-up left it undecided.
- **Cause:** Those four and the two liars made up the sources of each Prepare, so the base needed a liar's exclusion. Each liar excluded the versions that the other invented, and the bound fell with every page. A falling bound counted as progress, so the attempt never failed, and no attempt with a common minimum followed.
- **Fix:** Paging postpones a retry only if b+1 members have sent a further page since the last one. A correct member's list is finite.
- **Test:** `TestEndlessPagesDoNotProlongAPrepare` in internal/protocol/register.
- **Other waits:** By the code, the others are bounded or need b+1 members: those for a small or large value, for a turn in the queue, for an invitation, for slow members and for a base's confirmation.
- **Cost:** A read that pages through the lists of at most b members now also retries meanwhile. Under the attack, the first attempt lasts two retries.
- **Failed attempts:** None.
