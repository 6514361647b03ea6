package runner

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/gateway"
	"pickett.example/maskstore/internal/harness/byzantine"
	"pickett.example/maskstore/internal/records/envelope"
)

const burstToken = "0123456789abcdef0123"

// serveGateway runs a gateway in this process, because only a client of the harness has the emulated round trips.
func serveGateway(b *testing.B, client *maskstore.Client) (address string, stop func() error) {
	file := config.Gateway{MonitorListen: "127.0.0.1:0", AuditDirectory: b.TempDir(), TokenFile: filepath.Join(b.TempDir(), "token")}
	file.SecretsFile = filepath.Join(b.TempDir(), "secrets.toml") // Only the audit log uses these secrets.
	secrets, err := envelope.GenerateSecrets().Encode()
	if err := errors.Join(err, os.WriteFile(file.SecretsFile, secrets, 0o600)); err != nil {
		b.Fatal(err)
	}
	listener, err := new(net.ListenConfig).Listen(b.Context(), "tcp", "127.0.0.1:0")
	if err != nil {
		b.Fatal(err)
	}
	file.Listen = listener.Addr().String()
	if err := errors.Join(listener.Close(), os.WriteFile(file.TokenFile, []byte(burstToken), 0o600)); err != nil {
		b.Fatal(err)
	}
	options := gateway.Options{Logger: slog.New(slog.DiscardHandler), Timeout: 10 * time.Second, HeapBytes: 352 << 20}
	ctx, cancel := context.WithCancel(b.Context())
	result := make(chan error, 1)
	go func() { result <- gateway.Serve(ctx, client, file, options) }()
	for sendWrite(ctx, http.MethodDelete, file.Listen, "probe", nil) != nil {
		select {
		case err := <-result:
			b.Fatal(err)
		case <-time.After(10 * time.Millisecond):
		}
	}
	return file.Listen, func() error {
		cancel()
		return <-result
	}
}

// sendWrite opens a connection for the request, as a burst of separate callers does.
func sendWrite(ctx context.Context, method, address, key string, body []byte) error {
	request, err := http.NewRequestWithContext(ctx, method, "http://"+address+"/v1/records/"+key, bytes.NewReader(body))
	if err != nil {
		return err
	}
	request.Close = true
	request.Header.Set("Authorization", "Bearer "+burstToken)
	request.Header.Set("Content-Type", "application/json-patch+json")
	request.Header.Set("Maskstore-Request-Id", rand.Text())
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if content, err := io.ReadAll(response.Body); err != nil || response.StatusCode != http.StatusNoContent {
		return errors.Join(err, fmt.Errorf("%s got status %d, expected 204: %s", method, response.StatusCode, content))
	}
	return nil
}

// BenchmarkGatewayBursts measures the time until 200 writes of one record, each with
// a request ID, have succeeded through two gateways. Two servers lie or are silent.
func BenchmarkGatewayBursts(b *testing.B) {
	for _, behavior := range []byzantine.Behavior{byzantine.Forge, byzantine.Stale, byzantine.Silent} {
		for _, method := range []string{http.MethodPatch, http.MethodPut} {
			b.Run(fmt.Sprintf("%s/%s", method, behavior), func(b *testing.B) {
				useClients(b, 2, behavior, defaultWideArea, func(clients []*maskstore.Client) error {
					firstAddress, stopFirst := serveGateway(b, clients[0])
					secondAddress, stopSecond := serveGateway(b, clients[1])
					err := measureGatewayBursts(b, clients[0], method, []string{firstAddress, secondAddress})
					return errors.Join(err, stopFirst(), stopSecond())
				})
			})
		}
	}
}

func measureGatewayBursts(b *testing.B, client *maskstore.Client, method string, addresses []string) error {
	const writeCount = 200
	ctx := b.Context()
	var durations []time.Duration
	for b.Loop() {
		key := fmt.Sprint(len(durations))
		if _, err := client.Put(ctx, key, []byte(emptyList)); err != nil {
			return err
		}
		duration, err := runConcurrently(make([]*maskstore.Client, writeCount), func(index int, _ *maskstore.Client) error {
			body := newAddition(index, 100)
			if method == http.MethodPut {
				body = fmt.Appendf(nil, `{"entries":[%s]}`, newEntry(index, 2000))
			}
			return sendWrite(ctx, method, addresses[index%len(addresses)], key, body)
		})
		ids, readErr := readEntryIDs(ctx, client, key)
		slices.Sort(ids)
		expectedCount := map[string]int{http.MethodPatch: writeCount, http.MethodPut: 1}[method]
		if err != nil || len(ids) != expectedCount || len(slices.Compact(ids)) != expectedCount {
			return errors.Join(err, readErr, fmt.Errorf("the entries are %v, expected %d different ones", ids, expectedCount))
		}
		durations = append(durations, duration)
	}
	b.ReportMetric(getQuantile(durations, 0.5).Seconds(), "median-s")
	b.ReportMetric(slices.Max(durations).Seconds(), "max-s")
	return nil
}
