package daemon

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/repair"
)

const (
	reportPath     = "/v1/report"
	reportTimeout  = 10 * time.Second
	maxReportBytes = 64 << 20
)

// serveReport answers over mutual TLS until ctx ends. Each request has its own
// connection, and so its own check of the revocation list.
func serveReport(ctx context.Context, listener net.Listener, credentials *pki.Credentials, store *cluster.Store, getReport func() repair.Report, logger *slog.Logger) error {
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+reportPath, func(writer http.ResponseWriter, _ *http.Request) {
		writer.Header().Set("Content-Type", "application/json")
		_ = json.NewEncoder(writer).Encode(getReport()) // The caller sees a truncated body.
	})
	server := &http.Server{Handler: mux, ReadTimeout: reportTimeout, WriteTimeout: reportTimeout, ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
	server.SetKeepAlivesEnabled(false)
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(tls.NewListener(listener, credentials.NewServerTLSConfig(store.IsRevoked))); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// FetchReport returns the report of the repair agent with the given ID and address.
func FetchReport(ctx context.Context, credentials *pki.Credentials, store *cluster.Store, agent cluster.Server) (report repair.Report, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "https://"+agent.Address+reportPath, nil)
	if err != nil {
		return report, err
	}
	transport := &http.Transport{TLSClientConfig: credentials.NewClientTLSConfig(agent.ID, pki.RoleRepair, store.IsRevoked), DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return report, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return report, fmt.Errorf("report has HTTP status %d, expected %d", response.StatusCode, http.StatusOK)
	}
	if err := json.NewDecoder(io.LimitReader(response.Body, maxReportBytes)).Decode(&report); err != nil {
		return report, fmt.Errorf("decode the report: %w", err)
	}
	return report, nil
}
