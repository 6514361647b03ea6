package client

import "testing"

func TestServerIdentityIsKnownWithoutAConnection(t *testing.T) {
	f := newDatagramFixture(t, respond)
	if identity, _ := f.peer.Identity(); identity.Serial != serverCredentials.Identity().Serial {
		t.Errorf("the identity is %+v, expected %+v", identity, serverCredentials.Identity())
	}
}
