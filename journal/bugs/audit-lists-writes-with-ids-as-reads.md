# `audit` lists a blind write with a request ID as a read

- **ID:** s1access-8. **Status:** fixed. **Found by:** a model-run tester of the fix of 0.6 review-6.
- **Symptom:** Each such write, and so each PUT through a gateway, also had a row `read`.
- **Cause:** It begins with a Prepare, like an edit, and the journals counted every Prepare.
- **Fix:** A Prepare says whether it is blind. A journal omits such a Prepare only if its reply has no value, so a breached client cannot use the flag to read unlisted.
- **Test:** `TestAuditListsNoBlindWriteWithARequestIDAsARead` in internal/admin/provision
- **Cost:** A request bit, which no Prepare had used and which servers of cde44df9 accept.
- **What remains:** A blind write that meets another one can read the record, and is then listed.
- **Failed attempts:** Omitting only the Prepares that ask for no value left the writes under `Patient/`, which ask for a list's marks. The tester's script showed that.
