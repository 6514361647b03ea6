# `status` with `client.toml` omitted an expiring server certificate

- **ID:** admin-15. **Promises:** O2. **Status:** fixed.
- **Found by:** a model-run tester of the administrator's commands.
- **Symptom:** 5 to 9 of 20 runs did not list a certificate that expired in 5 days.
- **Cause:** The certificate was read only from an open connection, which a client closes as soon as datagrams work.
- **Fix:** Without a connection, it comes from the cookie's grant.
- **Test:** `TestServerIdentityIsKnownWithoutAConnection` in internal/transport/client. The reproduction and its control pass.
- **Cost:** None known.
- **Failed attempts:** None.
