package gateway

import (
	"crypto/tls"
	"fmt"
	"net"
	"time"

	"pickett.example/maskstore/internal/config"
)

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
