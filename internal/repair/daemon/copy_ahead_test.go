package daemon_test

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/distribution"
	"pickett.example/maskstore/internal/config"
	"pickett.example/maskstore/internal/repair/agent"
	"pickett.example/maskstore/internal/repair/scan"
)

func TestAgentCopiesAheadOnlyForAnAdministrator(t *testing.T) {
	f := startFixture(t, 1, 1)
	_, err := f.openClient(f.ClientConfigPath()).Put(t.Context(), "key", []byte("value"))
	f.requireSuccess(err)
	added := f.startNewServer("s10", "site-10")
	joining := cluster.Server{ID: added.ID, Site: added.Site, Address: added.Address}
	connection, admin := f.connectAdmin()
	pollJob := func(job agent.CopyJob) (progress agent.CopyProgress, err error) {
		connection.RunTask(func() {
			scan.NewReplicator(connection).ExchangeMaps([]cluster.Server{connection.Store().Map().Servers[0], joining})
			job.Map = connection.Store().Map().ID()
			progress, err = connection.PollCopyJob(admin.RepairAgents[0], job)
		})
		return progress, err
	}
	job := agent.CopyJob{Joins: []scan.Join{{Server: joining, Partitions: []uint32{0}}}}
	f.waitUntil(func() error {
		progress, err := pollJob(job)
		if err == nil && progress.IsFinished && len(progress.FailedIDs) == 0 {
			return nil
		}
		if progress.IsFinished { // The server has not started yet.
			job.ID++
		}
		return fmt.Errorf("the progress is %+v, and the error %w", progress, err)
	})
	if checkIsEmpty(connection, added) == nil {
		t.Error("the new server has no record")
	}

	_, err = pollJob(agent.CopyJob{ID: job.ID + 1, Joins: []scan.Join{{Server: joining, Partitions: []uint32{1}}}})
	if err == nil || !strings.Contains(err.Error(), "partition is 1") {
		t.Errorf("a job for a partition that does not exist returned %v", err)
	}
	client, err := config.LoadClient(f.ClientConfigPath())
	f.requireSuccess(err)
	credentials, store, err := client.Open()
	f.requireSuccess(err)
	workstation := distribution.AgentClient{Credentials: credentials, Store: store}
	_, err = workstation.SendRequest(t.Context(), client.RepairAgents[0], http.MethodPost, "/v1/copy-ahead", []byte("{}"))
	if err == nil || !strings.Contains(err.Error(), "status 403") {
		t.Errorf("a client's job returned %v, expected status 403", err)
	}
}
