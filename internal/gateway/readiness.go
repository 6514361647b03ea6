package gateway

import (
	"context"
	"errors"
	"sync"
	"time"
)

const (
	healthCheckInterval = 250 * time.Millisecond
	healthCheckTimeout  = 2 * time.Second
)

// readiness decides the response of /readyz.
type readiness struct {
	untilShutdown context.Context
	certificate   *httpsCertificate // nil for plain HTTP
	checkAuditLog func(context.Context) error
	checkCluster  func() error
}

func (r readiness) check() error {
	if r.untilShutdown.Err() != nil {
		return errors.New("the gateway is shutting down")
	}
	ctx, cancel := context.WithTimeout(context.Background(), healthCheckTimeout)
	defer cancel()
	auditResult := make(chan error, 1)
	go func() { auditResult <- r.checkAuditLog(ctx) }()
	clusterErr := r.checkCluster()
	return errors.Join(r.certificate.checkValidity(time.Now()), <-auditResult, clusterErr)
}

// limitCheckRate returns a function that reuses check's result for healthCheckInterval,
// because the monitoring listener has no authentication and each check loads the servers.
func limitCheckRate(check func(context.Context) error) func() error {
	var mutex sync.Mutex
	var checkedAt time.Time
	var err error
	return func() error {
		mutex.Lock()
		defer mutex.Unlock()
		if time.Since(checkedAt) >= healthCheckInterval {
			ctx, cancel := context.WithTimeout(context.Background(), healthCheckTimeout)
			defer cancel()
			err = check(ctx)
			checkedAt = time.Now()
		}
		return err
	}
}
