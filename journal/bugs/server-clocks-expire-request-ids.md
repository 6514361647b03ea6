# Request IDs expire early if most server clocks of a group step forward

- **ID:** server-clocks. **Promise:** F4. **Status:** open.
- **Found by:** the model-run author of [the fix for clients' clocks](client-clocks-expire-and-order-requests.md), and a model-run tester who read it. It has been shown only with scripted replies.
- **Symptom:** Six of a group's ten wall clocks step forward by 16 minutes. A repetition of a request with an ID and without one expected version then applies again, which can erase later edits. A smaller step shortens the 15 minutes by that much.
- **Cause:** The median of the members' wall clocks dates and expires the entries.
- **Fix:** None has been tried. Expiry could also require 15 minutes on the monotonic clocks of b+1 members. That needs their readings in the table, and a rule for restarts.
- **Test:** `TestRequestIDOutlastsALargeStepOfMostServerClocks` in internal/protocol/proposer, an expected failure.
