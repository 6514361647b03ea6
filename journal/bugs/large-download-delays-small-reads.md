# A large download kept small reads from retrying, and from falling back to TLS

- **ID:** transport8-1, transport8-3, transport8-7. **Promises:** N6, F5, F11. **Status:** fixed.
- **Found by:** a model-run tester of the transport's fixes. No release had this bug.
- **Symptom:** Beside a Get of 4 MB at 2 Mbit/s, small Gets failed for up to 30 s after a firewall began to drop UDP. After 2 s of lost datagrams they took almost 10 s. The mutation `reply-times-out-behind-a-value` was not caught.
- **Cause:** [Any slow download](slow-read-fills-the-link.md) suppressed the checks of silent servers, and postponed the timeouts of requests whose datagrams had expired. [A second rule](liars-value-ends-the-wait-for-a-download.md) prolonged that, and masked the mutation.
- **Fix:** Downloads count in two size classes. One above 128 KiB postpones only the requests for a value of any size, and keeps no silent connection open. The suppression of checks and the second rule are deleted.
- **Test:** `TestLargeDownloadPostponesNoSmallRequest` in internal/rpc and `TestReadBesideADownloadSurvivesANewFirewall` in internal/harness/simulation; mutation `large-download-postpones-every-request`. In both reproductions no small Get fails, and the slowest takes about 3 s.
- **Cost:** As in release 0.3.0, a small request that waits in a long queue behind a large value can time out, and a connection that delivers nothing for 5 s is replaced.
- **Failed attempts:** None.
