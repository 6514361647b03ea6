# 40,000 independent workstations in the harness

The harness's clients shared one certificate and one state directory. With cookies in that directory they would have shared
their keys too, and a server's key cache would have seen one client. Every run also began with 9.6 million handshakes.

| Question | Chosen | Rejected, without a measurement |
|---|---|---|
| Identities | `enroll` issues a certificate and saves the cookies once, in a directory for each client | In memory: every run pays the handshakes, and a restart would not read the product's files |
| Clients without such a directory | No state directory, and the report says so | The shared one |
| A restart | Operations in progress finish, and arrivals wait, which counts as latency | Canceling them, which would count the harness's own failures |
| No UDP | Two settings: no socket, and a socket whose datagrams vanish | Only the first, which never exercises the detection |
| Delaying a datagram | A runtime timer, up to 1 ms late | A goroutine and a timerfd, as for TCP |
| Both transports in CI | One run with twice the clients and rate, half of them on TLS | A second run, which doubles the time |

## Costs

Single runs on a 32-core machine with a load average of 50 to 90, so they are noisy. 412 operations/s is one load machine's share of the contract.

| Measured | Result | Extrapolated to one of 80 load machines |
|---|---|---|
| Load process with 240 servers: 20; 100 workstations | 58; 125 MiB | 0.85 MiB each: 0.5 GiB, or 2.1 GiB with 200,000 |
| Its CPU per operation | 1.5; 1.8 ms | 0.75 cores, or at most 3.7 with 200,000 |
| Enrolling 100 workstations with 240 servers | 27 s and 9.4 MB | 135 s and 47 MB |
| Readiness of 100 enrolled workstations | 1.1 s; no operation waited for a handshake | 6 s |
| CPU per operation with 9 servers, without; with emulated round trips | Datagrams 1.2; 2.0 ms. TLS 1.5; 2.2 ms. | |
| Decoding, checking and summarizing 21 million operations on 8 threads (`BenchmarkMergeContractRun`) | 49 s; 10.4 GiB with their generation | |

The wrong guess was that runtime timers would make the emulation cheaper than TCP's: both add 0.7 to 0.8 ms. The probable cause
is that each delayed request and its reply wake the process separately, which was not profiled.

## What the new faults found in the first datagram transport (e08517a)

- `congestion.toml` never recovered on datagrams, and passed on TLS. There was one retransmission for every five requests.
- When every path began to drop datagrams above 600 bytes, 2 of about 100 operations timed out. A complete block, in either direction, cost at most 0.7 s.
