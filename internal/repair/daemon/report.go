package daemon

import (
	"context"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/distribution"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/repair/agent"
	transportserver "pickett.example/maskstore/internal/transport/server"
	"pickett.example/maskstore/internal/util/buildinfo"
	"pickett.example/maskstore/internal/util/connectionlimit"
)

const (
	reportPath    = "/v1/report"
	reportTimeout = 10 * time.Second
	// maxConnectionCount allows for 5,000 confirmations a second, whose handshakes take 200 ms each.
	// The listener gets fewer if they would take over a quarter of the process's descriptors.
	maxConnectionCount = 1024
)

// admitCaller refuses the request if its certificate has expired or was revoked since the handshake.
func (d *daemon) admitCaller(writer http.ResponseWriter, request *http.Request) (isAdmitted bool) {
	caller, err := pki.GetPeerIdentity(*request.TLS)
	if err == nil {
		err = caller.CheckValidity(time.Now())
	}
	if err == nil && d.Store().IsRevoked(caller) {
		err = pki.ErrRevoked
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusForbidden)
	}
	return err == nil
}

// serveReport answers over mutual TLS until ctx ends.
func (d *daemon) serveReport(ctx context.Context, listener net.Listener, logger *slog.Logger) error {
	credentials, store, mux := d.Credentials, d.Store(), http.NewServeMux()
	mux.HandleFunc("GET "+reportPath, func(writer http.ResponseWriter, _ *http.Request) {
		oldDisks, err := d.oldDisks.listServers()
		if err != nil {
			http.Error(writer, err.Error(), http.StatusInternalServerError)
			return
		}
		writer.Header().Set("Content-Type", "application/json")
		report := d.getReport()
		report.OldDisks = oldDisks
		report.Release = buildinfo.GetVersion()
		if err := d.checkArchive(); err != nil {
			report.ArchiveError = err.Error()
		}
		_ = json.NewEncoder(writer).Encode(report) // The caller sees a truncated body.
	})
	mux.HandleFunc("POST "+copyJobPath, d.serveCopyJob)
	mux.Handle("POST "+distribution.MapPath, distribution.NewMapHandler(store))
	mux.HandleFunc("GET "+distribution.ConfirmationPath, d.coordinator.ServeConfirmation)
	d.addArchiveRoutes(mux)
	handler := http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if d.admitCaller(writer, request) {
			mux.ServeHTTP(writer, request)
		}
	})
	server := &http.Server{Handler: handler, ReadTimeout: reportTimeout, WriteTimeout: reportTimeout, ErrorLog: slog.NewLogLogger(logger.Handler(), slog.LevelDebug)}
	maxCount := min(max(transportserver.GetDescriptorLimit()/4, connectionlimit.MaxAuxiliaryCount), maxConnectionCount)
	server.ConnState = (&connectionlimit.Limit{MaxCount: maxCount}).RecordState
	server.SetKeepAlivesEnabled(false)
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.Serve(tls.NewListener(listener, credentials.NewServerTLSConfig(store.IsRevoked))); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// FetchReport returns the report of the repair agent with the given ID and address.
func FetchReport(ctx context.Context, credentials *pki.Credentials, store *cluster.Store, agent cluster.Server) (report agent.Report, err error) {
	client := distribution.AgentClient{Credentials: credentials, Store: store}
	body, err := client.SendRequest(ctx, agent, http.MethodGet, reportPath, nil)
	if err != nil {
		return report, err
	}
	if err := json.Unmarshal(body, &report); err != nil {
		return report, fmt.Errorf("decode the report: %w", err)
	}
	return report, nil
}
