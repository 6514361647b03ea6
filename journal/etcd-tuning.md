# A fair etcd to compare against

## Problem

`maskstore dev` gives each server an equal share of the cores through `GOMAXPROCS`. The first version
of the comparison ran five etcd members with Go's defaults, each scheduling and collecting garbage
for all 32 cores. A ratio against that would partly measure our own process settings.

## Measurements

etcd 3.7.4 alone, on an otherwise idle 32-core AMD EPYC virtual machine. The four settings ran in turn, three times:

```sh
go -C comparison/etcd run . --systems etcd --rounds 1 --cases peak,open-loop \
  --set duration=5s --set warmup=2s --etcd-env GOGC=400,GOMAXPROCS=7
```

| Members' environment | Peak, thousand operations/s | CPU µs per operation | Read p99 at 33,000/s, ms | Write p99, ms |
|---|---|---|---|---|
| Go's defaults | 56.9, 80.2, 83.9 | 384, 307, 301 | 56.6, 24.1, 21.8 | 46.0, 19.2, 17.9 |
| `GOGC=400` | 70.8, 90.8, 96.6 | 312, 268, 259 | 48.8, 20.8, 19.5 | 42.3, 17.4, 15.9 |
| `GOMAXPROCS=7` | 73.7, 98.9, 100.8 | 295, 257, 256 | 47.2, 20.7, 18.2 | 38.0, 17.0, 15.0 |
| Both (chosen) | 89.6, 106.8, 115.8 | 253, 239, 220 | 24.7, 18.3, 17.4 | 20.3, 14.5, 13.5 |

The host was contended during the first pass. No operation failed, and every history was linearizable.

Both settings together are best in every column of every pass, and raise the median peak by a third. They
are the comparison's default, although that lowers every ratio. I had expected the core limit to hurt,
because the leader does the most work.

An earlier attempt on a machine with a load average of 50 to 200 gave 18,000 to 27,000 operations/s in
no consistent order, and was discarded.

## Not tried

Other values of the two variables, clients that all connect to the leader, and other numbers of outstanding operations.

## The first comparison

The comparison at 072a517 ran twice. In the first series the virtual CPUs waited 17 to 342 s per run for the host, against 9 to 102 s
in the second, which the manual reports.

| | maskstore | etcd |
|---|---|---|
| Peak, thousand operations/s | 218, 102, 148 | 93, 40, 71 |
| CPU µs per operation | 118, 193, 147 | 262, 441, 312 |
| Read p99 at 33,000/s, ms | 3.8, 61.8, 4.9 | 26.0, 898, 468 |
| Write p99, ms | 7.5, 90.9, 9.1 | 19.9, 842, 446 |
| Writes/s on one record | 3,180, 3,544, 3,869 | 15,678, 6,059, 7,726 |

We blamed the low figure for one record on the pending values that reads now ask for. Turning them off for busy clients
gave 5,755 against 5,378 writes/s in one noisy run, which does not explain it, so they stayed. The cause is not known.
Limiting the load process to 16 processors may cost etcd something: its best p99 here is 26 ms, against 17 to 18 ms above on a quieter host.
