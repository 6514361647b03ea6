package daemon

import (
	"bytes"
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
	"pickett.example/maskstore/internal/connectionlimit"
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
	mux.Handle("POST "+mapPath, newMapHandler(store))
	server := &http.Server{Handler: mux, ReadTimeout: reportTimeout, WriteTimeout: reportTimeout, ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
	server.ConnState = (&connectionlimit.Limit{MaxCount: connectionlimit.MaxAuxiliaryCount}).RecordState
	server.SetKeepAlivesEnabled(false)
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(tls.NewListener(listener, credentials.NewServerTLSConfig(store.IsRevoked))); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// FetchReport returns the report of the repair agent with the given ID and address.
func FetchReport(ctx context.Context, credentials *pki.Credentials, store *cluster.Store, agent cluster.Server) (report repair.Report, err error) {
	body, err := callAgent(ctx, credentials, store, agent, http.MethodGet, reportPath, nil)
	if err != nil {
		return report, err
	}
	if err := json.Unmarshal(body, &report); err != nil {
		return report, fmt.Errorf("decode the report: %w", err)
	}
	return report, nil
}

// callAgent sends one request and returns the body of a successful response.
func callAgent(ctx context.Context, credentials *pki.Credentials, store *cluster.Store, agent cluster.Server, method, path string, body []byte) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, "https://"+agent.Address+path, bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	transport := &http.Transport{TLSClientConfig: credentials.NewClientTLSConfig(agent.ID, pki.RoleRepair, store.IsRevoked), DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	body, err = io.ReadAll(io.LimitReader(response.Body, maxReportBytes))
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s has HTTP status %d, expected %d: %.200s", path, response.StatusCode, http.StatusOK, bytes.TrimSpace(body))
	}
	return body, err
}
