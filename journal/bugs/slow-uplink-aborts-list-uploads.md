# `recover` fails with a large revocation list on a slow uplink

- **ID:** keys16-1. **Promises:** T8. **Status:** open.
- **Found by:** a model-run tester of revocations.
- **Symptom:** With 7 emptied servers, a list of 350 kB and an uplink of 100 kB/s, every run of `recover` failed with "no write quorum". It passed at 1,000 kB/s. A list of 105 kB at 70 kB/s failed in 1 of 2 runs.
- **Cause:** Four uploads share the link, but internal/rpc aborts each after 5 s plus its size at 64 KiB/s. The engine passes it the default timeout, and the transport tracks only the progress of Stores.
  A list of up to 128 KiB gets only the 3 s of `remote.CallTimeout`. The agents' polls and `cluster apply` also allow only 3 s for the download of a list of any size.
- **Fix:** None; there was no time for an attempt. Run the command on a host with a faster link.
- **Test:** `TestRecoverUploadsListsOverASlowLink` in internal/harness/simulation, an expected failure. It shows the upload timeout of 3 s. The abort in internal/rpc and the download timeouts have no test.
- **Cost:** None.
- **Failed attempts:** None.
