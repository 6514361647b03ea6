package gateway

import (
	"context"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/envelope"
	"pickett.example/maskstore/internal/monitor"
	"pickett.example/maskstore/internal/reload"
)

const (
	readHeaderTimeout = 10 * time.Second
	bodyTimeout       = time.Minute // for each of the request's and the response's body
	idleTimeout       = 2 * time.Minute
	maxHeaderBytes    = 32 << 10
	auditSyncInterval = time.Second
)

// Options are the arguments of Run.
type Options struct {
	Logger  *slog.Logger
	Timeout time.Duration // for one request's operations on the cluster
}

// Run serves the HTTP API until ctx ends, and then finishes the requests in progress.
func Run(ctx context.Context, file config.Gateway, options Options) (err error) {
	client, err := maskstore.Open(ctx, maskstore.Config{
		CAFile: file.CAFile, CertificateFile: file.CertificateFile, KeyFile: file.KeyFile, MapFile: file.MapFile,
		StateDirectory: file.StateDirectory, SecretsFile: file.SecretsFile, Logger: options.Logger,
	})
	if err != nil {
		return err
	}
	defer client.Close()
	registry := monitor.NewRegistry("gateway", func() time.Time { return client.Stats().CertificateExpiry })
	registry.MustRegister(statsCollector(client.Stats))
	h, err := openHandler(file, options, client, registry)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, h.auditLog.close()) }()
	listener, certificate, err := openListener(file)
	if err != nil {
		return err
	}
	options.Logger.Info("gateway is listening", "address", listener.Addr(), "tls", certificate != nil)

	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return serveHTTP(ctx, listener, h) })
	group.Go(func() error { return monitor.Serve(ctx, file.MonitorListen, registry, h.auditLog.checkHealth) })
	group.Go(func() error { h.auditLog.maintainPeriodically(ctx); return nil })
	group.Go(func() error { reload.Poll(ctx, options.Logger, "token file", h.tokens.reload); return nil })
	if certificate != nil {
		group.Go(func() error { reload.Poll(ctx, options.Logger, "HTTPS certificate", certificate.reload); return nil })
	}
	return group.Wait()
}

// openHandler reads the token file and opens the audit log, which the caller closes.
func openHandler(file config.Gateway, options Options, store recordStore, registry prometheus.Registerer) (*handler, error) {
	keyring, err := envelope.LoadKeyring(file.SecretsFile)
	if err != nil {
		return nil, err
	}
	tokens, err := loadTokens(file.TokenFile)
	if err != nil {
		return nil, err
	}
	auditLog, err := openAuditLog(file.AuditLogFile, options.Logger)
	if err != nil {
		return nil, err
	}
	return &handler{
		store:       store,
		getRecordID: keyring.GetRecordID,
		tokens:      tokens,
		auditLog:    auditLog,
		metrics:     newMetrics(registry, auditLog),
		logger:      options.Logger,
		timeout:     options.Timeout,
		operations:  semaphore.NewWeighted(maxConcurrentOperations),
	}, nil
}

func serveHTTP(ctx context.Context, listener net.Listener, h *handler) error {
	server := &http.Server{
		Handler:           h,
		ReadHeaderTimeout: readHeaderTimeout,
		// ReadTimeout covers the operation too, because its expiry cancels the request's context.
		ReadTimeout:    bodyTimeout + h.timeout,
		WriteTimeout:   2*bodyTimeout + h.timeout,
		IdleTimeout:    idleTimeout,
		MaxHeaderBytes: maxHeaderBytes,
		ErrorLog:       slog.NewLogLogger(h.logger.Handler(), slog.LevelWarn),
	}
	defer server.Close()
	served := make(chan error, 1)
	go func() { served <- server.Serve(listener) }()
	select {
	case err := <-served:
		return err
	case <-ctx.Done():
	}
	shutdownContext, cancel := context.WithTimeout(context.Background(), h.timeout+admissionTimeout)
	defer cancel()
	if server.Shutdown(shutdownContext) != nil {
		h.logger.Warn("closed connections whose requests had not finished")
	}
	return nil
}
