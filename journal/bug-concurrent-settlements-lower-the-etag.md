# Concurrent runs of `settle` can lower a record's ETag (simulator-40)

Open. `maskstore-harness simulate --ballots by-seed --first-seed 200007147 --seeds 1` shows it, and `TestConcurrentSettlementsKeepTheOrderOfETags` keeps it as an expected failure.

Two runs of `settle` work on one record in one generation, so both select the same counter. The run with the earlier time gets the later ballot.
Its version is then higher than the other run's stable version, but its ETag is lower. The protocol assumes that ETags never fall from one chosen version to the next.

In the seed, the record is suspended, both runs report a failure, and no client has read either value when the check fails.
By the code, a server that has committed the first version would refuse an agent's Install of the second. That was not tested.

A fix would make `settle` check, after its Prepare, that its ETag is above those of the vouched versions.
