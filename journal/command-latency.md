# Latency of the gateway and the command line

## Problem

Most integrators will not call the Go client. `BenchmarkAccessPaths` in `test/e2e` times one caller through all three paths against nine
servers on loopback. Every figure here comes from a 32-core AMD EPYC virtual machine with a load average of 50 to 200 from other work,
so only comparisons made side by side count.

The first run, medians in milliseconds:

| | Go | HTTP | Command line |
|---|---|---|---|
| get 100 B | 0.53 | 1.5 | 39 |
| get 2 KB | 0.64 | 1.5 | 36 |
| get 4 MiB | 27 | 45 | 130 |
| put 100 B | 3.4 | 4.2 | 41 |
| put 2 KB | 3.9 | 4.3 | 43 |
| put 4 MiB | 121 | 116 | 207 |

The worst gap, both as a ratio and in milliseconds, was the command line's `get`.

## Options

I expected the TLS handshakes to dominate, and the post-quantum key exchange in particular. That was wrong. `GODEBUG=gctrace=1` showed
two collections in a 2 KB `get`, each with a stop-the-world phase on 32 processors, and three or more for 4 MiB.

Each change by itself, as the mean of 60 runs of a 2 KB `get` under `hyperfine`:

| Change | Wall time (ms) | CPU time (ms) |
|---|---|---|
| None | 29.6 | 71 |
| No ML-KEM (`GODEBUG=tlsmlkem=0`) | 33.5 | 72 |
| `GOMAXPROCS=4` | 21.6 | 33 |
| `GOGC=400` | 24.2 | 42 |

`GOMAXPROCS` helps only on large machines, and setting it from the program is itself a stop-the-world operation after the runtime has
already created its processors. `GOGC=400` raises the first heap goal to 16 MB, which a 4 MiB value still exceeds.
Linking statically saved 1.8 ms of the 13.9 ms that `--version` takes; the packaged binary is static.

## Decision

`get`, `put`, `delete` and `inspect` turn the collector off, with a memory limit of 256 MiB so that servers which send large frames cannot grow the process without bound.
Three alternating rounds of 25 runs, median wall time in milliseconds:

| | Before | After | CPU time, before and after |
|---|---|---|---|
| get 2 KB | 25.4, 25.8, 26.3 | 18.4, 18.7, 21.2 | 75, 42 |
| put 2 KB | 28.4, 26.9, 28.6 | 21.6, 21.5, 20.0 | 73, 43 |
| get 4 MiB | 106, 99, 100 | 47, 47, 47 | 213, 72 |
| put 4 MiB | 186, 181, 160 | 129, 116, 143 | 261, 146 |

## What remains

`maskstore --version` takes 11.6 ms in the same conditions, so starting the process is now about 60% of a small `get`, and the handshakes are most of the rest.
A resident process or session tickets on disk would remove part of that, at the price of another place that holds credentials.
I built neither: the gateway is that resident process.
