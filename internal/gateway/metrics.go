package gateway

import (
	"math"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/gateway/audit"
	"pickett.example/maskstore/internal/gateway/limits"
	"pickett.example/maskstore/internal/gateway/token"
)

// metrics has labels only from fixed sets, never from a request.
type metrics struct {
	operations *prometheus.CounterVec
	durations  *prometheus.HistogramVec
	refusals   *prometheus.CounterVec
}

func newMetrics(registry prometheus.Registerer, auditLog *audit.Log, memory *limits.Memory) *metrics {
	factory := promauto.With(registry)
	factory.NewCounterFunc(prometheus.CounterOpts{
		Name: "maskstore_gateway_audit_log_errors_total", Help: "Failed appends to the audit log, and open segments that another program changed.",
	}, func() float64 { return float64(auditLog.ErrorCount()) })
	registerMemoryGauges(factory, memory)
	m := &metrics{
		operations: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "maskstore_gateway_operations_total", Help: "Record operations, by outcome: ok or the problem code.",
		}, []string{"operation", "outcome"}),
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: "maskstore_gateway_operation_duration_seconds", Help: "Duration of record operations, without the transfer of HTTP bodies.",
			Buckets: prometheus.ExponentialBuckets(0.00025, 2, 17),
		}, []string{"operation"}),
		refusals: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "maskstore_gateway_refused_requests_total", Help: "Requests that were refused before any record operation, by problem code.",
		}, []string{"code"}),
	}
	// A series must exist at zero, or an alert on its increase misses the first event.
	for _, operation := range []string{
		operationGet, operationExists, operationList, operationWatch, operationHistory, operationPut, operationPatch, operationDelete,
		operationLastKnown, operationChanges,
		operationPut + conditionalSuffix, operationPatch + conditionalSuffix, operationDelete + conditionalSuffix,
	} {
		m.durations.WithLabelValues(operation)
		for _, outcome := range []string{audit.OutcomeOK, problemUnavailable.Code, problemOutcomeUnknown.Code, problemInternal.Code} {
			m.operations.WithLabelValues(operation, outcome)
		}
	}
	m.refusals.WithLabelValues(problemUnauthorized.Code)
	m.refusals.WithLabelValues(problemForbidden.Code)
	m.refusals.WithLabelValues(problemOverloaded.Code)
	return m
}

func newWatchGauge(watchCount *atomic.Int32) prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "maskstore_gateway_watches", Help: "Requests that wait for a change of a record.",
	}, func() float64 { return float64(watchCount.Load()) })
}

func registerMemoryGauges(factory promauto.Factory, memory *limits.Memory) {
	for class := range limits.ClassCount {
		labels := prometheus.Labels{"class": class.String()}
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "maskstore_gateway_reserved_bytes", Help: "Memory that requests have reserved.", ConstLabels: labels,
		}, func() float64 {
			reservedBytes, _ := memory.GetUsage(class)
			return float64(reservedBytes)
		})
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "maskstore_gateway_waiting_reservations", Help: "Requests that wait for memory.", ConstLabels: labels,
		}, func() float64 {
			_, waiterCount := memory.GetUsage(class)
			return float64(waiterCount)
		})
	}
}

var tokenExpiryDescription = prometheus.NewDesc("maskstore_gateway_token_expiry_timestamp_seconds",
	"When the first token with this name expires, in Unix time, or +Inf for never.", []string{"client"}, nil)

// tokenCollector exports the expiries of the current tokens at each scrape.
type tokenCollector struct{ tokens *token.Set }

func (tokenCollector) Describe(descriptions chan<- *prometheus.Desc) {
	descriptions <- tokenExpiryDescription
}

func (c tokenCollector) Collect(output chan<- prometheus.Metric) {
	expiries := map[string]float64{} // Several lines of the token file may have one name.
	for t := range c.tokens.All() {
		if !t.ExpiresAt.IsZero() {
			expiries[t.Name] = float64(t.ExpiresAt.Unix())
		} else if expiries[t.Name] == 0 {
			expiries[t.Name] = math.Inf(1)
		}
	}
	for name, expiry := range expiries {
		output <- prometheus.MustNewConstMetric(tokenExpiryDescription, prometheus.GaugeValue, expiry, name)
	}
}

var (
	epochDescription   = prometheus.NewDesc("maskstore_client_map_epoch", "Epoch of the cluster map in use.", nil, nil)
	repliesDescription = prometheus.NewDesc("maskstore_client_replies_total",
		"Read replies that arrived before their read's result.", []string{"server", "site"}, nil)
	laggingDescription = prometheus.NewDesc("maskstore_client_lagging_replies_total",
		"Read replies that had only versions below the result. A correct server can lag.", []string{"server", "site"}, nil)
	evidenceDescription = prometheus.NewDesc("maskstore_client_forgery_evidence_total",
		"Replies that no correct server sends.", []string{"server", "site", "kind"}, nil)
)

// statsCollector exports a client's Stats at each scrape.
type statsCollector func() maskstore.Stats

func (statsCollector) Describe(descriptions chan<- *prometheus.Desc) {
	for _, description := range []*prometheus.Desc{epochDescription, repliesDescription, laggingDescription, evidenceDescription} {
		descriptions <- description
	}
}

func (getStats statsCollector) Collect(output chan<- prometheus.Metric) {
	stats := getStats()
	output <- prometheus.MustNewConstMetric(epochDescription, prometheus.GaugeValue, float64(stats.Epoch))
	// A server whose address has changed has one entry for each address.
	type series struct {
		description    *prometheus.Desc
		id, site, kind string
	}
	totals := map[series]uint64{}
	for _, s := range stats.Servers {
		totals[series{repliesDescription, s.ID, s.Site, ""}] += s.Replies
		totals[series{laggingDescription, s.ID, s.Site, ""}] += s.LaggingReplies
		totals[series{evidenceDescription, s.ID, s.Site, "digest_mismatch"}] += s.DigestMismatches
		totals[series{evidenceDescription, s.ID, s.Site, "false_commit"}] += s.FalseCommits
		totals[series{evidenceDescription, s.ID, s.Site, "malformed_reply"}] += s.MalformedReplies
	}
	for s, total := range totals {
		labels := []string{s.id, s.site}
		if s.kind != "" {
			labels = append(labels, s.kind)
		}
		output <- prometheus.MustNewConstMetric(s.description, prometheus.CounterValue, float64(total), labels...)
	}
}
