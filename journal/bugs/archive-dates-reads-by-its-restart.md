# An archive dates the reads of its outage by its restart

- **ID:** WB27. **Status:** open. **Found by:** a model-run review of the manual's caveats.
- **Symptom:** After an archive's restart, `audit` lists the reads since its last checkpoint with the time of that restart.
- **Cause:** A journal has a time only for a write, so a read gets the time of its confirmation.
- **Built and dropped:** A read took the time of the next write in the page that confirmed it, which needs no change of the wire format. With correct clocks and such a write, its time preceded the restart.
  With three members whose clocks were an hour slow, a listing since just before the read omitted it. That is worse than a late time. A read without a later write still had the restart's time.
  The latest of the b+1 reporters' times would resist liars, but not b+1 slow clocks, and the tally would keep a time for each open read. That was not built.
- **Test:** `TestReadDuringAnArchivesOutageKeepsItsTime` in internal/history/archive is expected to fail.
