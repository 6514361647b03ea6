# A restart of the servers makes expired requests refuse new writes

- **IDs:** s3write-1, s3write-5. **Promises:** F5, and the 15 minutes that the manual states for a move and for FHIR repetitions. **Status:** open. Both are new since cde44df9.
- **Found by:** a model-run tester of the fixes of request IDs.
- **s3write-1:** A record is written shortly before a move to other secrets. 16 minutes later such records accept writes again. After a rolling restart, each new HTTP write without `If-Match` gets 504.
- **s3write-5:** 16 minutes after a FHIR create, an equal one adds another order. After a rolling restart it gets 409, and is told that the list no longer has its resource.
- **A variant:** Restore dates an old backup's newest request to the present. A second move within 15 minutes then refuses those records too.
- **Cause:** A table ages only when it is written. After a restart, `measureElapsedTime` proves only the new uptimes, or nothing in another epoch, and `AlignTimes` shifts the wildcard and the tags into the present.
  That is harmless for an ID, which matches only its copies, but those two also match new requests.
- **Rule:** Keep a proof of elapsed time across restarts, such as a running time that each server saves. Or shift no wildcard and no tag by more than the wall clocks' disagreement, as `AlignRequests` does.
- **Tests:** `TestRestartDoesNotRenewTheRefusalAfterAMove` and `TestRestartDoesNotRenewAnExpiredTag` in internal/protocol/requesttable are expected failures.
