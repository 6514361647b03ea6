# A revoked workstation's error names only timeouts

- **ID:** tools15-1. **Promises:** R4. **Status:** fixed.
- **Found by:** a model-run tester of the operator's tools.
- **Symptom:** After five `put` commands and `cert revoke`, a `get` reported `timeout: no reply to the request` for 10 of 10 healthy servers. Later calls named `bad certificate` for 4 or 5.
  Without the state directory, the error named it for all 10. Release 5295b29 has the bug too. The revoked workstation got no record.
- **Cause:** Known only in part. Anyone can forge the rejection of a datagram, so it only sets `isRejected` and fails no request.
  Only a dial reports the refusal, and a budget limits those dials. The other requests time out. That does not explain why the first call names no refusal at all.
- **Fix:** The rejection now explains errors, and still fails no request. A request that times out names it. If more than b members reject datagrams, the call's error
  says first that the certificate may be revoked, also if the call ends before its requests time out. The first `get` after `cert revoke` on a `dev` cluster showed the rejections.
- **Test:** `TestErrorsOfARevokedClientNameTheRefusal` in internal/transport/client.
- **Cost:** One lock for each member of a failed call. A forged rejection can add a false hint to an error.
- **Failed attempts:** Appending the hint to each server's reason tripled the length of the message.
