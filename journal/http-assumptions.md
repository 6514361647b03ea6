# Assumptions about HTTP, TLS and systemd

A comparison of release 0.4.0 with the standards and programs around the gateway found these mismatches.
[Another file](operating-system-assumptions.md) has those with Linux.

## Repeated requests

| Mismatch | Result | Evidence |
|---|---|---|
| A PATCH without an ETag ignored its request ID, because proxies were assumed not to repeat it. curl repeats one on a reused connection, and added a prescription twice. | Fixed. No ID is ignored, and a write without one gets 428. | `TestRepeatedPatchAppliesOnce`, `TestWriteWithoutARequestIDIsRefused`. Behind a relay that drops the first response, curl and Go each add one entry. HAProxy and Traefik were not run. |
| `Idempotency-Key` was ignored, although it makes Go repeat any method. | Fixed. It is the request ID. A request may have both headers only if they name the same ID, with or without quotes. | `TestBothHeadersNameOneRequestID` |
| A reused ID with another body is executed. The draft of `Idempotency-Key` recommends 422. | Not changed. 0.4.0 documents such a request as a new write, and it can never acknowledge another edit. Detecting it would need a second digest in each entry of every record's request table. | `TestRepeatedWriteIsRecognizedByItsRequestID` |

Refusing a write without an ID breaks a plain `curl -X PUT`. The alternatives do not work: the gateway cannot make an ID up, because
[a repetition and a new write have the same bytes](bugs/repeated-blind-write-erases-patch.md), and advice to disable repetition does not reach a library's default.

## RFC 9110

| Mismatch | Result | Evidence |
|---|---|---|
| A PUT that creates a record gets 204 instead of 201. | Not changed. Programs that follow the manual and the examples of 0.4.0 test for 204, and an unconditional PUT does not read whether the record exists. | |
| A PATCH with `If-Match` on an absent record gets 412 instead of 404. | Not changed. It is the documented status, and both mean that the write had no effect. | `TestPatchStatuses` |
| A malformed HEAD request got a body. | Fixed. net/http does not report the method of a malformed request, so the connection keeps the first five bytes after each response. A pipelined HEAD can still get the body, after which the connection is closed. | `TestMalformedHeadRequestGetsNoBody` |

## Certificates and shutdown

| Mismatch | Result | Evidence |
|---|---|---|
| Go loads a certificate without checking its dates, so an expired HTTPS certificate replaced a valid one while `/readyz` stayed 200. | Fixed. The valid one stays in use. If the one in use is not valid, `/readyz` fails. A metric and an alert show its expiry. The gateway still starts with an expired one, so that it can report that and load the next. | `TestOnlyAValidCertificateReplacesAValidOne` |
| The monitoring listener closed at SIGTERM, although requests ran for up to five more minutes. A liveness probe would then kill the gateway. | Fixed. It closes last, and `/readyz` fails meanwhile. | `TestGatewayIsLiveAndNotReadyWhileItFinishesRequests` |

## The package

No test runs the unit under systemd, so the first three rows rest on its documentation.

| Mismatch | Result |
|---|---|
| systemd's default stop timeout of 90 s was below those five minutes. | Fixed, with `TimeoutStopSec=6min`. |
| The unit cannot listen on port 443, and `PrivateUsers` defeats `AmbientCapabilities`. | Not changed, because no default port needs the capability. docs/deployment.md has the drop-in file. |
| The unit lacked `AF_NETLINK`, with which Go resolves the zone of an IPv6 address. | Fixed. |
| The installed manual linked to files that the package lacked. | Fixed. `packaging/build.sh` adds every file that is reachable by links, and `packaging/verify.sh` checks them. |
