// Package monitor serves a daemon's metrics, health checks and profiles over HTTP, and queues its log.
package monitor

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"pickett.example/maskstore/internal/util/buildinfo"
	"pickett.example/maskstore/internal/util/connectionlimit"
)

const (
	readHeaderTimeout     = 10 * time.Second
	writeTimeout          = time.Minute // frees the slot of a scraper that has stopped reading
	idleTimeout           = 2 * time.Minute
	maxConcurrentScrapers = 8
)

// NewRegistry returns a registry with the metrics that every daemon exports: those of the
// Go runtime and the process, maskstore_build_info, and the expiry time of the daemon's
// certificate. getCertificateExpiry is called at each scrape, so it reflects a reload.
func NewRegistry(daemon string, getCertificateExpiry func() time.Time) *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(
		collectors.NewGoCollector(),
		collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name:        "maskstore_build_info",
			Help:        "Always 1. The labels name the daemon and its version.",
			ConstLabels: prometheus.Labels{"daemon": daemon, "version": buildinfo.GetVersion()},
		}, func() float64 { return 1 }),
		prometheus.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "maskstore_certificate_expiry_timestamp_seconds",
			Help: "Unix time at which the daemon's cluster certificate expires.",
		}, func() float64 { return float64(getCertificateExpiry().Unix()) }),
	)
	return registry
}

// Serve serves NewHandler on address until ctx ends, and then returns nil.
// An empty address disables the listener: Serve only waits for ctx.
func Serve(ctx context.Context, address string, registry *prometheus.Registry, isReady func() error) error {
	if address == "" {
		<-ctx.Done()
		return nil
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return fmt.Errorf("monitor_listen: %w", err)
	}
	server := &http.Server{Handler: NewHandler(registry, isReady), ReadHeaderTimeout: readHeaderTimeout, WriteTimeout: writeTimeout, IdleTimeout: idleTimeout}
	server.ConnState = (&connectionlimit.Limit{MaxCount: connectionlimit.MaxAuxiliaryCount}).RecordState
	defer server.Close()
	defer context.AfterFunc(ctx, func() { server.Close() })()
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return fmt.Errorf("monitor_listen %s: %w", address, err)
	}
	return nil
}

// NewHandler returns a handler for /metrics, /livez, /readyz and /debug/pprof/.
// /readyz responds 503 with the error's text while isReady fails.
func NewHandler(registry *prometheus.Registry, isReady func() error) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: maxConcurrentScrapers}))
	mux.Handle("GET /livez", newCheckHandler(func() error { return nil }))
	mux.Handle("GET /readyz", newCheckHandler(isReady))
	mux.Handle("/debug/pprof/", requireLoopback(pprof.Index))
	mux.Handle("/debug/pprof/profile", requireLoopback(pprof.Profile))
	mux.Handle("/debug/pprof/symbol", requireLoopback(pprof.Symbol))
	mux.Handle("/debug/pprof/trace", requireLoopback(pprof.Trace))
	return mux
}

func newCheckHandler(check func() error) http.HandlerFunc {
	return func(response http.ResponseWriter, _ *http.Request) {
		if err := check(); err != nil {
			http.Error(response, err.Error(), http.StatusServiceUnavailable)
			return
		}
		fmt.Fprintln(response, "ok")
	}
}

// requireLoopback refuses remote callers: profiling costs CPU and the listener has no authentication.
func requireLoopback(handler http.HandlerFunc) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if peer, err := netip.ParseAddrPort(request.RemoteAddr); err != nil || !peer.Addr().IsLoopback() {
			http.Error(response, "profiles are served only to loopback addresses", http.StatusForbidden)
			return
		}
		handler(response, request)
	}
}
