# A record that already has the maximum counter or term stays unwritable

- **ID:** maximum-counter. **Status:** open.
- **Found by:** the model-run author of [the fix of 0.6 access-7](breached-client-blocks-a-record.md).
- **Symptom:** A breached client stored the highest counter or term before the servers' upgrade. After it, a put or a delete of that record still fails with `ErrUnavailable`.
- **Cause:** Servers now [refuse such numbers](../replaceable-versions.md#numbers), but keep those that they have stored, and no version or ballot follows them.
- **Fix:** None has been tried. It needs a way to lower a record's numbers on all members, such as a new generation that the administrator begins.
  A lower counter in a higher ballot would suffice for the servers, but writers rely on ETags that never fall: a plain write counts as replaced by any version at or above its target counter. No ballot follows the highest term at all.
- **Test:** `TestRecordAtTheMaximumCounterCanBeReplaced` in internal/protocol/proposer, an expected failure. It covers the counter with scripted replies, and not the term.
