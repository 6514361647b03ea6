package server

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pickett.example/maskstore/internal/monitor"
	"pickett.example/maskstore/internal/pki"
)

const metricPrefix = "maskstore_server_"

// metrics is a prometheus.Collector that reads the replica and the listener at each scrape.
type metrics struct {
	server          *server
	registry        *prometheus.Registry
	syncDuration    prometheus.Histogram
	storageFailures prometheus.Counter
}

func newMetrics(s *server, credentials *pki.Credentials) *metrics {
	m := &metrics{
		server:   s,
		registry: monitor.NewRegistry("server", func() time.Time { return credentials.Identity().NotAfter }),
		syncDuration: prometheus.NewHistogram(prometheus.HistogramOpts{
			Name:    metricPrefix + "sync_duration_seconds",
			Help:    "Duration of a group commit, including its fsync.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 15),
		}),
		storageFailures: prometheus.NewCounter(prometheus.CounterOpts{
			Name: metricPrefix + "storage_failures_total",
			Help: "Storage errors after which the server reopened its data directory.",
		}),
	}
	m.registry.MustRegister(m, m.syncDuration, m.storageFailures)
	return m
}

// Describe sends nothing, which registers m as an unchecked collector.
func (*metrics) Describe(chan<- *prometheus.Desc) {}

func (m *metrics) Collect(output chan<- prometheus.Metric) {
	const gauge, counter = prometheus.GaugeValue, prometheus.CounterValue
	send := func(valueType prometheus.ValueType, name, help string, value uint64, labels prometheus.Labels) {
		output <- prometheus.MustNewConstMetric(prometheus.NewDesc(metricPrefix+name, help, nil, labels), valueType, float64(value))
	}
	current := m.server.replica.Load()
	status, listener := current.Status(), m.server.listener
	stats, admission := &listener.Counters, listener.Admission.Stats()
	var storageFailed, diskFull uint64
	if status.DiskFull {
		diskFull = 1
	}
	if current.HasStorageFailed() {
		storageFailed = 1
	}

	for state, count := range map[string]uint32{"active": status.ActiveCount, "recovering": status.RecoveringCount, "incomplete": status.IncompleteCount} {
		send(gauge, "partitions", "Partitions of the server's groups, by state.", uint64(count), prometheus.Labels{"state": state})
	}
	send(gauge, "records", "Records held, including tombstones.", status.RecordCount, nil)
	send(gauge, "stored_bytes", "Size of the values held.", status.StoredBytes, nil)
	send(gauge, "undecided_records", "Records on which the server abstains.", uint64(status.UndecidedCount), nil)
	send(gauge, "storage_failed", "1 while the storage is unusable after an error, or a sync has run for 5 s.", storageFailed, nil)
	send(gauge, "disk_full", "1 while the server refuses new data for lack of disk space.", diskFull, nil)
	send(gauge, "floorless_partitions", "Partitions that refuse writes until a repair agent sets their floor.",
		uint64(current.CountFloorlessPartitions()), nil)
	send(gauge, "promises", "Promises held in memory.", uint64(current.PromiseCount()), nil)
	send(gauge, "map_epoch", "Epoch of the server's cluster map.", current.Map().Epoch, nil)

	for result, count := range map[string]uint64{
		"full": stats.FullHandshakeCount.Load(), "resumed": stats.ResumedHandshakeCount.Load(), "failed": stats.FailedHandshakeCount.Load(),
	} {
		send(counter, "handshakes_total", "TLS handshakes, by result.", count, prometheus.Labels{"result": result})
	}
	send(gauge, "connections", "Established connections.", uint64(listener.CountConnections()), nil)
	for direction, count := range map[string]uint64{"received": stats.ReceivedCount.Load(), "sent": stats.SentCount.Load()} {
		send(counter, "datagrams_total", "Datagrams, by direction.", count, prometheus.Labels{"direction": direction})
	}
	for reason, count := range map[string]uint64{
		"invalid": stats.InvalidCount.Load(), "rejected": stats.RejectedCount.Load(), "replayed": stats.ReplayedCount.Load(),
		"address": stats.WrongAddressCount.Load(), "time": stats.WrongTimeCount.Load(),
	} {
		send(counter, "refused_datagrams_total", "Datagrams that were received and not executed, by reason.", count, prometheus.Labels{"reason": reason})
	}
	send(counter, "evicted_connections_total", "Idle connections closed near the file descriptor limit.", stats.EvictedCount.Load(), nil)
	send(counter, "malformed_requests_total", "Connections closed and messages dropped because of a malformed frame.", stats.MalformedCount.Load(), nil)
	send(counter, "overloaded_requests_total", "Requests refused because of congestion or a full queue.", stats.OverloadedCount.Load(), nil)
	send(counter, "shed_requests_total", "Requests refused by their priority because the server was overloaded.", stats.ShedCount.Load(), nil)
	for stage, count := range map[string]uint64{"request": stats.ExpiredRequestCount.Load(), "reply": stats.ExpiredReplyCount.Load()} {
		send(counter, "expired_messages_total", "Requests not executed and replies not sent because their deadline had passed.", count, prometheus.Labels{"message": stage})
	}
	for action, count := range map[string]uint64{"shed": admission.ShedCount, "delayed": admission.DelayedCount, "refused": admission.RefusedCount} {
		send(counter, "throttled_requests_total", "Requests restricted because of congestion, by action.", count, prometheus.Labels{"action": action})
	}
	send(counter, "requests_total", "Requests received.", stats.RequestCount.Load(), nil)
	send(counter, "read_batches_total", "Reads from a connection that held at least one request.", stats.BatchCount.Load(), nil)
}
