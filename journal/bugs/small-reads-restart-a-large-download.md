# Reads of 4 KiB restarted a large download on a slow link

- **ID:** clients8-1. **Promises:** F5. **Status:** fixed.
- **Found by:** a model-run tester of the clients. Release 0.3.0 fails the reproduction too.
- **Symptom:** At 1 Mbit/s, a Get of 500 KB missed a deadline of 35 s beside Gets of 4,200 bytes.
- **Cause:** [Any later value of 4 KiB](medium-download-hides-a-dead-connection.md) ended the postponement of all timeouts, although it easily overtakes a large one. The read then asked for further copies.
- **Fix:** Only a value above 128 KiB ends the wait behind a download of [that size class](large-download-delays-small-reads.md).
- **Test:** `TestSmallValueDoesNotEndTheWaitBehindALargeDownload` in internal/rpc; mutations `small-value-ends-every-wait` and `later-download-postpones-a-request`. In two runs of the reproduction, all 29 Gets took at most 20 s.
- **Cost:** None known.
- **Failed attempts:** None.
