package gateway

import (
	"crypto/tls"
	"fmt"
	"math"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// httpsCertificate is the certificate that HTTP callers see. It is unrelated to the cluster's authority.
type httpsCertificate struct {
	certificateFile, keyFile string
	current                  atomic.Pointer[tls.Certificate]
}

// reload reads both files. After an error the previous certificate stays in use.
// A certificate that is not valid at now never replaces one that is, because every caller would refuse it.
func (c *httpsCertificate) reload(now time.Time) (changed bool, err error) {
	loaded, err := tls.LoadX509KeyPair(c.certificateFile, c.keyFile)
	if err != nil {
		return false, fmt.Errorf("tls_certificate_file %s and tls_key_file %s: %w", c.certificateFile, c.keyFile, err)
	}
	previous := c.current.Load()
	isPreviousValid := previous != nil && checkValidityPeriod(previous, now) == nil
	if err := checkValidityPeriod(&loaded, now); err != nil && isPreviousValid {
		return false, fmt.Errorf("tls_certificate_file %s: %w", c.certificateFile, err)
	}
	c.current.Store(&loaded)
	return previous != nil && !previous.Leaf.Equal(loaded.Leaf), nil
}

// checkValidity returns an error if callers refuse the certificate in use at now. c is nil for plain HTTP.
func (c *httpsCertificate) checkValidity(now time.Time) error {
	if c == nil {
		return nil
	}
	return checkValidityPeriod(c.current.Load(), now)
}

func (c *httpsCertificate) newExpiryGauge() prometheus.Collector {
	return prometheus.NewGaugeFunc(prometheus.GaugeOpts{
		Name: "maskstore_gateway_https_certificate_expiry_timestamp_seconds",
		Help: "Unix time at which the HTTPS certificate in use expires, or +Inf for plain HTTP.",
	}, func() float64 {
		if c == nil {
			return math.Inf(1)
		}
		return float64(c.current.Load().Leaf.NotAfter.Unix())
	})
}

func checkValidityPeriod(certificate *tls.Certificate, now time.Time) error {
	switch leaf := certificate.Leaf; {
	case now.After(leaf.NotAfter):
		return fmt.Errorf("the HTTPS certificate expired at %s", leaf.NotAfter.Format(time.RFC3339))
	case now.Before(leaf.NotBefore):
		return fmt.Errorf("the HTTPS certificate is not valid before %s", leaf.NotBefore.Format(time.RFC3339))
	}
	return nil
}
