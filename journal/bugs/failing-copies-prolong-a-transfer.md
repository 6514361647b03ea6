# Liars that close connections keep a large write on a slow link from ending

- **ID:** hot-2. **Promises:** F5. **Status:** fixed.
- **Found by:** the simulator, in seed 882001168 with `--transport production` at cde44df9. Later commits change that seed's schedule, and it passes there.
- **Symptom:** In a group of eleven with two liars and a silent member, a write of 131,073 bytes at 2 Mbit/s did not end in 40 s, although all eight correct members had acknowledged it. With a deadline, its caller gets `ErrOutcomeUnknown`. The value takes effect.
- **Cause:** The copies take longer than an acknowledgement window, so the writer has to renew the acknowledgements. It does not while first copies are in transit. Each liar closes the connection that carries its Store, and `stabilize` prolongs the transfer for every first copy that it sends again. The silent member's copy is always outstanding.
- **Fix:** Each member prolongs the transfer once. No vote or threshold has changed. 3,000 seeds from 820,000,000 with `--transport production` had no violation.
- **Test:** `TestLargeWriteOnASlowLinkEndsBesideLiarsThatCloseConnections` in internal/harness/simulation. Without the silent member, in a group of ten, the write always ended.
- **Cost:** A correct member's third attempt at a first copy may share the link with renewals.
