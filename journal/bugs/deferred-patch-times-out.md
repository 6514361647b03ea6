# A patch that waits for a crashed writer times out at a long round trip

- **ID:** gateway8-2. **Promises:** F5. **Status:** fixed under ballots, and partly without them.
- **Found by:** a model-run tester of the gateway.
- **Symptom:** At a round trip of 350 ms, 4 of 16 patches got 504 after a gateway had crashed during conditional writes of their records.
- **Cause:** The [wait for the competing write](refused-patches-change-version.md) was bounded only in round trips.
- **Fix:** It starts no poll that it expects to end after 1 s.
- **Test:** `TestDeferralIsBoundedAtALongRoundTrip` in internal/protocol/conditional. The reproduction has no failure in 32 patches, which take at most 8.2 s.
  With three callers on one record at 450 ms, 8 of 72 patches still exceed the default timeout in one run, against 21 and 23 before, and 2 and 4 without any wait.
  `TestConcurrentPatchesMeetTheDefaultDeadline` in internal/harness/simulation is an expected failure. Three patches follow a writer that has stopped: all fail at 450 ms and none at 150 ms, in each of 40 seeds.
- **Cost:** Above a round trip of about 100 ms the wait has fewer polls. If the competing write outlasts it and invalidates the patch, the refusal changes the version (gateway-7).
- **Failed attempts:** None.
- **With ballots:** No patch is deferred. Three patches after a crashed writer take 2.9 s at 450 ms (`TestDistantPatchesAfterACrashMeetTheDefaultDeadline`).
