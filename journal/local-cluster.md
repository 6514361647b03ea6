# The local cluster

## Problem

`dev`, the harness and the process tests all need up to 1,000 server processes on one machine, while several test packages run in parallel.
`internal/devcluster` is the one implementation. Figures are from a 32-core AMD EPYC virtual machine that was busy with other work.

## Ports

Addresses are in the signed map, so they must be chosen before any server starts, and must stay free while a test keeps a server down.

| Option | Result |
|---|---|
| Bind port 0, close, and reuse the number | The number is in the ephemeral range, where any outgoing connection can take it. |
| Probe a range below 32768 | Two test packages can both find the same range free. |
| Lock files | They need a shared directory and leave files behind. |
| **A UDP socket as the lock on each block of 32 TCP ports** | Machine-wide, released by the kernel at exit, and it leaves the TCP port of the same number free. |

## Children that outlive their parent

Signal handlers do not run after SIGKILL or a test timeout. Linux's parent-death signal does, but it fires when the forking *thread* exits,
so the goroutine that starts a child holds its thread until the child is reaped. A pipe that each child watches would be portable,
but needs code in every daemon and does nothing for a paused one. On macOS and Windows, children therefore survive SIGKILL of `dev`.

## Sharing the cores

Each server gets `GOMAXPROCS` = cores / servers, and at least 2. Two alternating rounds with 240 empty servers:

| `GOMAXPROCS` | Until ready | CPU time until then | Threads per process | Resident memory per process |
|---|---|---|---|---|
| 32 | 5.8 s, 6.3 s | 23.8 s, 25.2 s | 14.5 | 19.4 MiB |
| 2 | 6.3 s, 6.2 s | 21.3 s, 22.9 s | 7.2 | 18.1 MiB |

I expected a faster start. There is none: the gain at start-up is a tenth of the CPU time and half of the threads. I did not measure it under load here.

## Disk

The first 1,000-server cluster took 18 GB while empty, because Pebble preallocated an 18 MB write-ahead log for each server. With the log-structured engine it takes 181 MiB.
