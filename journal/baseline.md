# The baseline

The tag `baseline` is commit 4434502, the first that ran the main job end to end. It stores data in Pebble, asks
all nine servers, writes every request with its own system call, and shares nothing between operations.

The benchmark, which later commits keep working:

```sh
go build -o bin/ ./cmd/... && bin/maskstore-harness run scenarios/peak.toml
```

It ran alternately with 5f1d04d on a 32-core AMD EPYC virtual machine, each time followed by
`scenarios/open-loop.toml --set duration=5s`. The host was contended during the first two passes.

| Pass | Commit | Peak operations/s | CPU µs per operation | Read p99 at 33,000/s | Write p99 |
|---|---|---|---|---|---|
| 1 | baseline | 28,984 | 742 | timeout (39,553 failed) | timeout |
| 1 | 5f1d04d | 196,874 | 131 | 14.1 ms | 22.4 ms |
| 2 | baseline | The scenario did not pass, and its report was not kept | | 1,842 ms | 1,956 ms |
| 2 | 5f1d04d | 220,779 | 121 | 5.4 ms | 8.9 ms |
| 3 | baseline | 52,795 | 523 | 27.4 ms | 41.2 ms |
| 3 | 5f1d04d | 220,972 | 121 | 5.2 ms | 8.6 ms |

The fair comparison is pass 3: 4.2 times the throughput, and a fifth of the p99. The baseline collapses when
it is short of CPU, because each late reply fires a hedge that is written with its own system calls.
[client-batching.md](client-batching.md), [request-plan.md](request-plan.md) and
[storage-engine.md](storage-engine.md) have each change's own gain.
