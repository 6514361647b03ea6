# Small writes beside an upload had an unknown outcome

- **ID:** transport8-5. **Promises:** F5. **Status:** fixed.
- **Found by:** a model-run tester of the transport's fixes. No release had this bug.
- **Symptom:** At 8 Mbit/s, PUTs of 2 KB beside a PUT of 3 MB got 504. Release 0.3.0 gives 503.
- **Cause:** The Query [overtook the upload](small-read-waits-behind-an-upload.md), and the Store then timed out behind it.
- **Fix:** Only the lookups of a read overtake an upload. A write waits at its first request, which has no effect.
- **Test:** `TestWriteBehindAnUploadUsesNoDatagram` in internal/harness/simulation; mutation `query-overtakes-an-upload`. The reproduction gives 503 for all eight PUTs.
- **Cost:** As in release 0.3.0, a write needs a deadline that outlasts its client's earlier uploads.
- **Failed attempts:** None.
