# Three refused connections after rejected cookies cost a minute of service

- **ID:** network-15. **Promises:** F5, N5. **Status:** fixed.
- **Found by:** a model-run tester of the network.
- **Symptom:** All servers had lost their cookie keys, and TCP was refused for 2 s. A gateway then answered 503 for 61 s.
- **Cause:** The budget for replacing cookies gained one token a minute unless another member answered. That limit is meant for a revoked client, but applied to any failed dial.
- **Fix:** If the last such dial failed before the server saw the certificate, a rejection counts as an answer, and the budget gains a token in 2 s.
- **Test:** `TestTransportReplacesCookiesSoonAfterRefusedDials` in internal/harness/simulation; mutation `refused-dial-counts-as-a-revocation`. Each reproduction on real processes passes, and so does its control.
- **Cost:** While servers reject cookies and refuse connections, a stalled client dials once in 2 s.
- **Failed attempts:** None.
