package e2e

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/prometheus/procfs"

	"pickett.example/maskstore/internal/clustertest"
	"pickett.example/maskstore/internal/devcluster"
)

// A proxy closes its connection to a paused gateway, and repeats the request on another.
func TestResumedGatewayStartsNoWriteForAClosedConnection(t *testing.T) {
	t.Parallel()
	cluster := clustertest.Start(t, devcluster.Options{})
	cli := commandLine{t, cluster.ClientConfigPath()}
	token, err := cluster.ReadGatewayToken()
	requireNoError(t, err)
	gateway, err := procfs.NewProc(cluster.Gateway.PID())
	requireNoError(t, err)
	requireNoError(t, cluster.Gateway.Pause())
	waitUntil(t, "the gateway is stopped", func() bool {
		status, err := gateway.Stat()
		return err == nil && status.State == "T"
	})
	methods := []string{http.MethodPut, http.MethodDelete}
	for _, method := range methods {
		connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", cluster.Gateway.Address)
		requireNoError(t, err)
		_, err = fmt.Fprintf(connection, "%s /v1/records/key HTTP/1.0\r\nAuthorization: Bearer %s\r\nContent-Length: 2\r\n\r\n[]", method, token)
		requireNoError(t, err)
		requireNoError(t, connection.Close())
	}
	cli.putValue("key", "penicillin")
	requireNoError(t, cluster.Gateway.Resume())
	waitUntil(t, "each write has two audit entries", func() bool {
		log, err := os.ReadFile(filepath.Join(cluster.Directory, "gateway", "audit.log"))
		return err == nil && strings.Count(string(log), `"client":"default"`) == 2*len(methods)
	})
	cli.requireValue("key", "penicillin")
}
