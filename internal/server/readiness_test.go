package server

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"pickett.example/maskstore/internal/cluster/revocation"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/protocol/wire"
)

func TestServerThatKnowsOfItsRevocationIsNotReady(t *testing.T) {
	f := newInProcessFixture(t)
	f.runServer(Options{})
	admin := f.newPeer(f.newCredentials(pki.RoleAdmin))
	f.activate(admin)
	client := http.Client{Transport: &http.Transport{DisableKeepAlives: true}}
	waitForReadiness := func(expectedStatus int, expectedText string) {
		f.waitUntil("/readyz says "+expectedText, func() bool {
			response, err := client.Get("http://" + f.configuration.MonitorListen + "/readyz")
			if err != nil {
				return false
			}
			defer response.Body.Close()
			return response.StatusCode == expectedStatus && bytes.Contains(must(io.ReadAll(response.Body)), []byte(expectedText))
		})
	}
	waitForReadiness(http.StatusOK, "ok")
	identity, _ := admin.Identity()
	list := must(revocation.SignList(revocation.List{Version: 1, Serials: []string{identity.Serial}}, f.authority.Key()))
	control := &wire.ControlRequest{SignedRevocations: list.Signed()}
	f.expectStatus(admin, wire.Request{Kind: wire.KindExchange, Control: control}, wire.StatusOK)
	waitForReadiness(http.StatusServiceUnavailable, "certificate is revoked")
}
