# Reads of 8 KB moved to the connection behind their client's upload

- **ID:** transport8-4. **Promises:** F5. **Status:** fixed.
- **Found by:** a model-run tester of the transport's fixes. Release 0.3.0 fails the reproduction too.
- **Symptom:** At 8 Mbit/s, two to four Gets of 8 KB missed their deadline beside a Put of 3 MB.
- **Cause:** The upload's queue dropped small requests. Their replies exceeded 5 KiB, so they counted as lost large messages, and such reads used TLS for a minute.
- **Fix:** [A lookup that overtakes an upload](small-read-waits-behind-an-upload.md) neither sets that size limit nor obeys it.
- **Test:** `TestLossBehindAnUploadKeepsTheSizeLimit` and `TestLookupBehindAnUploadIgnoresTheSizeLimit` in internal/transport/client; mutation `loss-behind-an-upload-limits-datagrams`. In six runs of the reproduction, 0 of 4,156 Gets failed.
- **Cost:** A queue that is too short for such replies is discovered only after the upload.
- **Failed attempts:** Only ignoring its losses left four failed Gets in one of two runs.
