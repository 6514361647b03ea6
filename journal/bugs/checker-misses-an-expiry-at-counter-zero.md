# The simulator's checker misses the expiry of an entry at counter 0

- **ID:** checker-2. **Status:** closed. It was a fault of the checker. **Found by:** seed 610307467 at 0456144b, in which one copy of a creation gets a conflict and a later copy succeeds.
- **The run:** The conflict's entry has the time 882 s, and the ETag of an import with counter 0. A writer whose clock shows 2,689 s then removes it as expired. The record is deleted, and the second copy is evaluated again.
  That is [the documented limit](../../docs/conditional-writes.md#limits) for clocks that differ by over 15 minutes.
- **Cause:** The checker allows a second evaluation only once a table has a horizon. The position of a version with counter 0 is zero, so this expiry left none.
- **Evidence:** The tables of the run's Stores, printed by a temporary build.
- **Fix:** [A writer's clock no longer expires an entry](client-clocks-expire-and-order-requests.md), so the checker allows no second evaluation because of clocks.
- **Test:** Every seed with divergent clocks
