# `settle` replaced a value with a forgery of three retired servers

- **ID:** core2-4. **Promises:** B4, B7, T2. **Status:** fixed.
- **Found by:** a model-run tester of the fixes of `settle` and `recover`.
- **Symptom:** During an unfinished change, `settle --key` stored the forgery without a question.
- **Cause:** The [fix for removed servers](recover-ignores-removed-servers.md) let b+1 members of any former group vouch, although any number of retired servers may lie.
- **Fix:** Members that earlier epochs removed have no vote. They can still dispute a version and supply candidates.
- **Test:** `TestRetiredServersVouchForNothing` in internal/harness/simulation; mutation `retired-servers-vouch`. The find's reproduction and its control pass.
- **Cost:** A record that only they hold needs a choice in `settle`.
- **Failed attempts:** None.
