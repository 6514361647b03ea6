package daemon

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/distribution"
	"pickett.example/maskstore/internal/pki"
	"pickett.example/maskstore/internal/repair/agent"
)

const (
	copyJobPath = "/v1/copy-ahead"
	// maxCopyJobBytes fits every server and partition of the largest map.
	maxCopyJobBytes = 8 << 20
)

// serveCopyJob runs agent.Agent.PollCopyJob for an administrator.
func (d *daemon) serveCopyJob(writer http.ResponseWriter, request *http.Request) {
	if peer, err := pki.GetPeerIdentity(*request.TLS); err != nil || peer.Role != pki.RoleAdmin {
		http.Error(writer, fmt.Sprintf("the certificate has role %s, expected %s", peer.Role, pki.RoleAdmin), http.StatusForbidden)
		return
	}
	var job agent.CopyJob
	var progress agent.CopyProgress
	err := json.NewDecoder(http.MaxBytesReader(writer, request.Body, maxCopyJobBytes)).Decode(&job)
	if err == nil {
		d.RunTask(func() { progress, err = d.agent.PollCopyJob(job) })
	}
	if err != nil {
		http.Error(writer, err.Error(), http.StatusBadRequest)
		return
	}
	_ = json.NewEncoder(writer).Encode(progress) // The caller sees a truncated body.
}

// PollCopyJob calls the method of that name on a repair agent. It runs in a task, and lets the others run meanwhile.
func (c *Connection) PollCopyJob(repairAgent cluster.Server, job agent.CopyJob) (progress agent.CopyProgress, err error) {
	body, err := json.Marshal(job)
	if err != nil {
		return progress, err
	}
	c.RunBlocking(func(ctx context.Context) {
		ctx, cancel := context.WithTimeout(ctx, reportTimeout)
		defer cancel()
		client := distribution.AgentClient{Credentials: c.Credentials, Store: c.Store()}
		body, err = client.SendRequest(ctx, repairAgent, http.MethodPost, copyJobPath, body)
	})
	if err == nil {
		err = json.Unmarshal(body, &progress)
	}
	return progress, err
}
