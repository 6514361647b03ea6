package daemon

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"pickett.example/maskstore/internal/history"
	"pickett.example/maskstore/internal/history/archive"
	"pickett.example/maskstore/internal/pki"
)

const maxArchiveRequestBytes = 16 << 20

// addArchiveRoutes answers 204 on an agent without an archive, so that a caller can tell that from a failure.
func (d *daemon) addArchiveRoutes(mux *http.ServeMux) {
	queryArchive := func(ctx context.Context, a *archive.Archive, callerID string, query history.Query) (any, error) {
		return a.Query(ctx, callerID, query)
	}
	listActivity := func(ctx context.Context, a *archive.Archive, _ string, query history.ActivityQuery) (any, error) {
		return a.ListActivity(ctx, query)
	}
	listChanges := func(ctx context.Context, a *archive.Archive, _ string, query history.ChangeQuery) (any, error) {
		return a.ListChanges(ctx, query)
	}
	eraseValues := func(ctx context.Context, a *archive.Archive, _ string, erasures []history.Erasure) (any, error) {
		return len(erasures), a.Erase(ctx, erasures)
	}
	scanValues := func(ctx context.Context, a *archive.Archive, _ string, query history.ScanQuery) (any, error) {
		return a.ScanValues(ctx, query)
	}
	exchangeErasureState := func(_ context.Context, a *archive.Archive, _ string, request history.ErasureState) (any, error) {
		return a.ExchangeErasureState(request)
	}
	mux.Handle("POST "+history.ErasureStatePath, newArchiveHandler(d, exchangeErasureState, pki.RoleAdmin))
	mux.Handle("POST "+history.ScanPath, newArchiveHandler(d, scanValues, pki.RoleAdmin))
	mux.Handle("POST "+history.ActivityPath, newArchiveHandler(d, listActivity, pki.RoleAdmin))
	mux.Handle("POST "+history.ChangesPath, newArchiveHandler(d, listChanges, pki.RoleClient))
	mux.Handle("POST "+history.QueryPath, newArchiveHandler(d, queryArchive, pki.RoleClient))
	mux.Handle("POST "+history.ErasurePath, newArchiveHandler(d, eraseValues, pki.RoleAdmin))
}

// newArchiveHandler admits role and the administrator.
func newArchiveHandler[Input any](
	d *daemon, execute func(ctx context.Context, a *archive.Archive, callerID string, input Input) (any, error),
	role pki.Role,
) http.HandlerFunc {
	return func(writer http.ResponseWriter, request *http.Request) {
		caller, err := pki.GetPeerIdentity(*request.TLS)
		if err != nil || (caller.Role != role && caller.Role != pki.RoleAdmin) {
			http.Error(writer, fmt.Sprintf("the certificate has role %s, expected %s", caller.Role, role), http.StatusForbidden)
			return
		}
		var input Input
		if err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxArchiveRequestBytes)).Decode(&input); err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		if d.archive == nil { // A reply before the end of the request could reset the connection.
			writer.WriteHeader(http.StatusNoContent)
			return
		}
		// This agent may have been stopped or cut off during a revocation, which only the servers confirm.
		if err := d.coordinator.RefreshRevocations(request.Context()); err != nil {
			http.Error(writer, "the archive cannot check the caller's certificate: "+err.Error(), http.StatusServiceUnavailable)
			return
		}
		if !d.admitCaller(writer, request) {
			return
		}
		// The listener's timeouts are too short for a compaction. Its connections support deadlines.
		controller := http.NewResponseController(writer)
		_ = controller.SetReadDeadline(time.Time{})
		output, err := d.archive.Execute(request.Context(), func(a *archive.Archive) (any, error) {
			return execute(request.Context(), a, caller.ID, input)
		})
		_ = controller.SetWriteDeadline(time.Now().Add(time.Minute))
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		if d.admitCaller(writer, request) { // The output may include a write that has followed a revocation.
			_ = json.NewEncoder(writer).Encode(output) // The caller sees a truncated body.
		}
	}
}

func (d *daemon) checkArchive() error {
	if d.archive == nil {
		return nil
	}
	return d.archive.CheckHealth()
}

var (
	archiveLagMetric   = newMetric("archive_lag_seconds", "Age of the oldest write that the archive still has to confirm or fetch.")
	archiveShareMetric = newMetric("archive_share_ratio", "Fraction of the records that the archive follows.")
	archiveLossMetric  = newMetric("archive_losses_total", "Replaced values, and parts of journals, that the servers dropped first.", "kind")
)

// collectArchiveMetrics sends zeros without an open archive.
func (d *daemon) collectArchiveMetrics(metrics chan<- prometheus.Metric) {
	var statistics archive.Statistics
	if d.archive != nil {
		statistics = d.archive.GetStatistics()
	}
	metrics <- prometheus.MustNewConstMetric(archiveLagMetric, prometheus.GaugeValue, statistics.Lag.Seconds())
	metrics <- prometheus.MustNewConstMetric(archiveShareMetric, prometheus.GaugeValue, statistics.Share)
	for kind, count := range map[string]int64{"value": statistics.LostValueCount, "journal": statistics.JournalOverflowCount} {
		metrics <- prometheus.MustNewConstMetric(archiveLossMetric, prometheus.CounterValue, float64(count), kind)
	}
}
