# `audit` lists a blind write with a request ID as a read

- **ID:** s1access-8. **Status:** open. **Found by:** a model-run tester of the fix of 0.6 review-6.
- **Symptom:** Each such write, and so each PUT through a gateway, also has a row `read`.
- **Cause:** It begins with a Prepare, like an edit, and the journals count every Prepare.
- **Fix:** None yet. A Prepare would have to say that it is blind, and the server then withhold the value, because a breached client could otherwise read unlisted.
- **Test:** `TestAuditListsNoBlindWriteWithARequestIDAsARead`, an expected failure
