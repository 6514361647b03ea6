package gateway

import (
	"bytes"
	"context"
	"crypto/x509"
	"encoding/pem"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/config"
)

func TestPlainHTTPIsRefusedOffLoopback(t *testing.T) {
	for _, address := range []string{":0", "0.0.0.0:0", "[::]:0"} {
		if _, _, err := openListener(config.Gateway{Listen: address}); err == nil || !strings.Contains(err.Error(), "tls_certificate_file") {
			t.Errorf("listen %q gives the error %v, expected one that names tls_certificate_file", address, err)
		}
	}
}

// openHTTPSListener returns a listener on a free port, and a client that trusts it.
func (f *fixture) openHTTPSListener() (net.Listener, *http.Client) {
	t := f.t
	// This server supplies a certificate for 127.0.0.1 and a client that trusts it.
	source := httptest.NewTLSServer(http.NotFoundHandler())
	defer source.Close()
	key, err := x509.MarshalPKCS8PrivateKey(source.TLS.Certificates[0].PrivateKey)
	requireNoError(t, err)
	f.file.Listen, f.file.TLSCertificateFile, f.file.TLSKeyFile = "127.0.0.1:0", f.file.TokenFile+".crt", f.file.TokenFile+".key"
	requireNoError(t, os.WriteFile(f.file.TLSCertificateFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: source.Certificate().Raw}), 0o600))
	requireNoError(t, os.WriteFile(f.file.TLSKeyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), 0o600))
	listener, _, err := openListener(f.file)
	requireNoError(t, err)
	return listener, source.Client()
}

func TestHTTPS(t *testing.T) {
	f := newFixture(t)
	listener, client := f.openHTTPSListener()
	ctx, cancel := context.WithCancel(t.Context())
	served := make(chan error)
	go func() { served <- serveHTTP(ctx, listener, f.handler) }()

	request, err := http.NewRequest(http.MethodGet, "https://"+listener.Addr().String()+fhirPrefix+"metadata", nil)
	requireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+testToken)
	response, err := client.Do(request)
	requireNoError(t, err)
	body, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	response.Body.Close()
	if baseURL := `"https://` + listener.Addr().String() + `/fhir"`; !bytes.Contains(body, []byte(baseURL)) {
		t.Errorf("the body is %.300s, expected the base URL %s", body, baseURL)
	}
	if response.StatusCode != http.StatusOK {
		t.Errorf("status is %d, expected 200", response.StatusCode)
	}
	cancel()
	requireNoError(t, <-served)
}
