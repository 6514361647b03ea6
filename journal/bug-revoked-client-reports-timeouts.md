# A revoked workstation's error names only timeouts

- **ID:** tools15-1. **Promises:** R4. **Status:** open.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After five `put` commands and `cert revoke`, a `get` reported `timeout: no reply to the request` for 10 of 10 healthy servers. Later calls named `bad certificate` for 4 or 5.
  Without the state directory, the error named it for all 10. Release 5295b29 has the bug too. The revoked workstation got no record.
- **Cause:** Known only in part. Anyone can forge the rejection of a datagram, so it only sets `isRejected` and fails no request.
  Only a dial reports the refusal, and a budget limits those dials. The other requests time out. That does not explain why the first call names no refusal at all.
- **Fix:** None yet.
- **Test:** `TestErrorsOfARevokedClientNameTheRefusal` in internal/transport/client is expected to fail.
  Under simulated time, six servers reject each datagram and refuse each dial, and the error of one names only a timeout. It does not reproduce the first call's 10 of 10.
- **Cost:** None so far.
- **Failed attempts:** None; no fix was tried.
