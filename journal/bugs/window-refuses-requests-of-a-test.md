# A transport test failed when the machine stalled for 100 ms

- **ID:** none. **Promises:** none. **Status:** fixed.
- **Found by:** a run of all tests at a load average above 200.
- **Symptom:** `TestBusyRouteUsesTLSUntilItIsIdle` got "queue full" in that run, and in one with the race detector.
- **Cause:** By reading: the fixture reports no queueing delay, which in release 0.3.0 also turned the route's congestion window off. Since the fix of history-6 the window measures round trips itself.
- **Fix:** The fixture turns the window off again. Its own tests have a scripted clock.
- **Test:** That test, unchanged.
- **Cost:** None.
- **Failed attempts:** None.
