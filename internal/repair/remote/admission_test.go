package remote

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"testing"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// restartedEnvironment has only restarted servers, of which all but intactServers have lost their disks.
type restartedEnvironment struct {
	mockEnvironment
	intactServers []cluster.Server
}

func (e *restartedEnvironment) isIntact(server cluster.Server) bool {
	return slices.ContainsFunc(e.intactServers, func(other cluster.Server) bool { return other.ID == server.ID })
}

func (e *restartedEnvironment) Send(server cluster.Server, request *wire.Request, _ time.Duration, done func(*wire.Reply, error)) {
	status := wire.ServerStatus{IncompleteCount: 1}
	if e.isIntact(server) {
		status = wire.ServerStatus{RecoveringCount: 1}
	}
	done(&wire.Reply{Kind: request.Kind, Map: request.Map, NeedsAdmission: true, Control: &wire.ControlReply{Server: status}}, nil)
}

func TestAgentSelectsEndorsersThatHaveTheirData(t *testing.T) {
	spec := cluster.Map{ClusterID: "test", Epoch: 1, Faults: 2, GroupSize: 10, PartitionCount: 256, RecordIDCheck: make([]byte, sha256.Size)}
	for index := range 30 {
		spec.Servers = append(spec.Servers, cluster.Server{ID: fmt.Sprint("s", 10+index), Site: fmt.Sprint("site", index), Address: fmt.Sprintf("127.0.1.%d:1", index+1)})
	}
	clusterMap, err := cluster.SignMap(spec, signingKey)
	if err != nil {
		t.Fatal(err)
	}
	expectedCount := clusterMap.Thresholds().GetRecoveryExclusion()
	env := &restartedEnvironment{mockEnvironment{store: cluster.NewMemoryStore(clusterMap)}, GetMembers(clusterMap, 200)[:expectedCount]}
	caller := NewCaller(env)
	for _, server := range clusterMap.Servers {
		if _, err := caller.PollServer(server); err != nil {
			t.Fatal(err)
		}
	}
	endorsers := caller.selectEndorsers(clusterMap, &peer{})
	signers := slices.DeleteFunc(endorsers, func(server cluster.Server) bool { return !env.isIntact(server) })
	if len(signers) != expectedCount {
		t.Errorf("%d of the selected endorsers have their data, expected %d", len(signers), expectedCount)
	}
}
