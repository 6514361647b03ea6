package gateway

import (
	"bytes"
	"crypto/tls"
	"fmt"
	"net"
	"sync/atomic"
	"time"

	"pickett.example/maskstore/internal/config"
)

// httpsCertificate is the certificate that HTTP callers see. It is unrelated to the cluster's authority.
type httpsCertificate struct {
	certificateFile, keyFile string
	current                  atomic.Pointer[tls.Certificate]
}

// reload reads both files. After an error the previous certificate stays in use.
func (c *httpsCertificate) reload(time.Time) (changed bool, err error) {
	loaded, err := tls.LoadX509KeyPair(c.certificateFile, c.keyFile)
	if err != nil {
		return false, fmt.Errorf("tls_certificate_file %s and tls_key_file %s: %w", c.certificateFile, c.keyFile, err)
	}
	previous := c.current.Swap(&loaded)
	return previous != nil && !bytes.Equal(previous.Certificate[0], loaded.Certificate[0]), nil
}

// openListener binds file.Listen. The certificate is nil for plain HTTP, which is allowed only on loopback.
func openListener(file config.Gateway) (net.Listener, *httpsCertificate, error) {
	address, err := net.ResolveTCPAddr("tcp", file.Listen)
	if err != nil {
		return nil, nil, fmt.Errorf("listen: %w", err)
	}
	var certificate *httpsCertificate
	if file.TLSCertificateFile != "" {
		certificate = &httpsCertificate{certificateFile: file.TLSCertificateFile, keyFile: file.TLSKeyFile}
		if _, err := certificate.reload(time.Now()); err != nil {
			return nil, nil, err
		}
	} else if !address.IP.IsLoopback() {
		return nil, nil, fmt.Errorf("listen is %q, which is not a loopback address, so tls_certificate_file and tls_key_file are required", file.Listen)
	}
	listener, err := net.ListenTCP("tcp", address)
	if err != nil {
		return nil, nil, err
	}
	if certificate == nil {
		return listener, nil, nil
	}
	return tls.NewListener(tlsRecordListener{listener}, &tls.Config{
		MinVersion:     tls.VersionTLS12, // .NET on Windows 10 has no TLS 1.3
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return certificate.current.Load(), nil },
	}), certificate, nil
}
