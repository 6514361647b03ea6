# An agent on a slow link never finishes the download of a revocation list

- **ID:** s3erase-5. **Promises:** F5, K21. **Status:** open; release 0.6.0 has it too. It remains of [keys16-1](slow-uplink-aborts-list-uploads.md).
- **Found by:** a model-run tester of erasure and the administrator's commands.
- **Symptom:** An agent behind 100 kB/s has missed one revocation in a list of 350 kB. It receives 11 MB in 105 s, reaches none of ten servers, and leaves a restarted one inactive. At 1,000 kB/s that takes 7 s.
- **Cause:** Each server's poll downloads the list, so ten transfers share the link and need 35 s. `Caller.getTimeout` allows for four, or 24 s. No late reply was installed either; the reason was not traced.
- **Proposed rule:** A host runs a bounded number of downloads at once, whatever the number of servers.
- **Test:** None. It showed on real processes behind a rate limit.
