// Package status asks every server and repair agent for its state, and works out how many
// more failures the cluster tolerates.
package status

import (
	"fmt"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/repair"
)

// The states of a server.
const (
	StateActive      = "active"
	StateRecovering  = "recovering"
	StateUnreachable = "unreachable"
)

// Report is the state of a cluster. What a server says about itself is not voted on.
type Report struct {
	ClusterID          string `json:"cluster_id"`
	Epoch              uint64 `json:"epoch"`
	Faults             int    `json:"faults"`
	GroupSize          int    `json:"group_size"`
	WriteQuorum        int    `json:"write_quorum"`
	MembershipChanging bool   `json:"membership_changing"`

	Servers      []Server `json:"servers"` // parallel to the map's servers
	RepairAgents []Agent  `json:"repair_agents"`
	// Report merges the findings of the agents that answered.
	repair.Report
	ExpiringCertificates []Certificate `json:"expiring_certificates"`

	Tolerance
	StopCheck *StopCheck `json:"stop_check,omitempty"`

	clusterMap *cluster.Map
}

// Server is one server's state.
type Server struct {
	ID                string    `json:"id"`
	Site              string    `json:"site"`
	State             string    `json:"state"`
	Address           string    `json:"address"`
	Detail            string    `json:"detail,omitempty"` // why it is not active
	RecordCount       uint64    `json:"record_count"`
	StoredBytes       uint64    `json:"stored_bytes"`
	CertificateExpiry time.Time `json:"certificate_expiry,omitzero"`
}

// Agent says whether a repair agent answered.
type Agent struct {
	ID        string `json:"id"`
	Address   string `json:"address"`
	Reachable bool   `json:"reachable"`
	Detail    string `json:"detail,omitempty"`
}

// Certificate is a certificate that expires within pki.ExpiryWarningPeriod.
type Certificate struct {
	ID     string    `json:"id"`
	Expiry time.Time `json:"expiry"`
}

// Err returns nil if all servers are active or, after CheckStop, if the stop is safe.
func (r *Report) Err() error {
	if r.StopCheck != nil {
		if !r.StopCheck.Safe {
			return fmt.Errorf("the stop would leave %d partitions without a write quorum", r.StopCheck.BelowQuorumCount)
		}
		return nil
	}
	if inactiveCount := len(r.Servers) - r.countServers(StateActive); inactiveCount > 0 {
		return fmt.Errorf("%d of %d servers are not active", inactiveCount, len(r.Servers))
	}
	return nil
}

func (r *Report) countServers(state string) (count int) {
	for _, server := range r.Servers {
		if server.State == state {
			count++
		}
	}
	return count
}
