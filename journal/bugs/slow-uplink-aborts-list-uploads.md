# `recover` fails with a large revocation list on a slow uplink

- **ID:** keys16-1. **Promises:** T8. **Status:** fixed.
- **Found by:** a model-run tester of revocations.
- **Symptom:** With 7 emptied servers, a list of 350 kB and an uplink of 100 kB/s, every run of `recover` failed with "no write quorum". It passed at 1,000 kB/s. A list of 105 kB at 70 kB/s failed in 1 of 2 runs.
- **Cause:** Four uploads share the link, but internal/rpc aborts each after 5 s plus its size at 64 KiB/s. The engine passes it the default timeout, and the transport tracks only the progress of Stores.
  A list of up to 128 KiB gets only the 3 s of `remote.CallTimeout`. The agents' polls and `cluster apply` also allow only 3 s for the download of a list of any size.
- **Fix:** Both timeouts of an upload allow for four transfers on the slowest supported link, from 16 KiB on in the caller. An exchange that may download a list allows as much for the host's own list, which no liar can enlarge.
  A host whose own list is much smaller than the new one installs the late reply. The largest list's timeout would let a liar hold each poll for five minutes.
- **Test:** `TestRecoverUploadsListsOverASlowLink` in internal/harness/simulation, `TestUploadOfARevocationListMayShareTheLink` in internal/rpc and `TestPollDownloadsALargeListOverASlowLink` in internal/repair/remote.
  `TestHostWithASmallListDownloadsALargeOneOverASlowLink` has the late reply. The original case has not run again on real processes.
- **Cost:** With a list of 350 kB, an exchange with a server that trickles its reply can take 24 s instead of 3.
