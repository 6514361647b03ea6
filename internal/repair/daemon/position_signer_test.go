package daemon_test

import (
	"errors"
	"testing"

	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/repair/daemon"
	"pickett.example/maskstore/internal/repair/remote"
)

func TestOnlyAnAgentThatIsNotRevokedSignsPositions(t *testing.T) {
	f := startFixture(t, 8, 2)
	admin, _ := f.connectAdmin()
	files, err := config.LoadRepair(f.RepairAgents[1].ConfigPath)
	f.requireSuccess(err)
	files.StateDirectory = ""
	agent, err := daemon.Connect(t.Context(), files.Host, nil)
	f.requireSuccess(err)
	defer agent.Close()
	verify := func(signer *daemon.Connection) error {
		certificate, signature := daemon.NewPositionSigner(signer).Sign([]byte("table"))
		return daemon.NewPositionSigner(admin).Verify([]byte("table"), certificate, signature)
	}
	f.requireSuccess(verify(agent))
	if verify(admin) == nil {
		t.Error("the table of another role is valid")
	}
	f.runAdminCommand("cert", "revoke", f.RepairAgents[1].ID)
	f.waitUntil(func() error {
		admin.RunTask(func() { remote.NewCaller(admin).ExchangeMaps(admin.Store().Map().Servers) })
		if verify(agent) == nil {
			return errors.New("the table of a revoked agent is valid")
		}
		return nil
	})
}
