# The coordinator's tests sometimes crashed in a name lookup

- **ID:** none. **Promises:** none. **Status:** fixed.
- **Found by:** a run of all tests.
- **Symptom:** `fatal error: send on synctest channel from outside bubble`.
- **Cause:** The fixture's servers had host names. A second test now looked them up, and the resolver's global channel belonged to the first test's bubble.
- **Fix:** The fixture uses IP addresses.
- **Test:** Of 24 processes that each ran the package five times, 5 crashed before and none after.
- **Cost:** None.
- **Failed attempts:** None.
