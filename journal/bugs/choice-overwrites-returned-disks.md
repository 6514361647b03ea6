# A choice of `settle` overwrote original disks that returned during the suspension

- **ID:** tools4-2. **Promises:** T6, T7. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** The administrator chose the only, stale candidate. Five disks with a newer write returned, and nothing listed the record.
- **Cause:** The choice's counter is above every client's, so an agent copied it over them.
- **Fix:** During a recovery's suspension, an incomplete partition that had records at the server's start takes no copy from an agent. Its lower version disputes a choice, and `settle` offers both.
- **Test:** `TestReturnedDisksDisputeAChoiceThatWasMadeWithoutThem` in internal/harness/simulation; mutations `agent-overwrites-returned-disks` and `choice-outranks-returned-disks`. The find's reproduction and its control pass.
- **Cost:** A server that is damaged during the suspension needs another `recover`.
- **Failed attempts:** Refusing only agents left [`restore` and `settle`](restore-overwrites-returned-disks.md).
