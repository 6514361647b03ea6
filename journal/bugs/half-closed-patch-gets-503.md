# A PATCH on a half-closed connection reports an outage

- **ID:** gateway2-10. **Promises:** H6. **Status:** fixed.
- **Found by:** a model-run tester of the gateway and JSON Patch.
- **Symptom:** The PATCH got 503 with `Retry-After`, or 504 under contention, whereas a PUT got 400 `connection_closed`.
- **Cause:** `Patch` wrapped the write guard's error as a failure of the cluster. The 504 came from [announcing the patch](abandoned-patch-is-announced.md).
- **Fix:** `Patch` returns an error of sealing unchanged, as `Update` does, unless the patch may take effect.
- **Test:** `TestPatchReturnsTheErrorOfItsWriteGuard` in internal/protocol/conditional. The reproduction and its control pass, in one run each.
- **Cost:** None known.
- **Failed attempts:** None.
