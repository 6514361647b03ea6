package history

import (
	"context"
	"errors"
	"sync"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/protocol/wire"
)

// ErasureStatePath answers the administrator's ErasureState with the archive's own.
// If the request has an InstanceID, the archive first stores its Digest.
const ErasureStatePath = "/v1/archive/erasure-state"

// ErasureState says which erasures an archive has applied.
type ErasureState struct {
	// InstanceID changes at each start of the archive, which may then have another directory.
	InstanceID string `json:"instance_id,omitempty"`
	// Digest is a result of erasurelist.Erasures.ComputeDigest.
	Digest wire.RecordID `json:"digest,omitzero"`
}

// ReadErasureStates returns the state of each archive, by agent ID. It fails unless every agent has answered.
func (c Client) ReadErasureStates(ctx context.Context) (map[string]ErasureState, error) {
	return c.exchangeErasureStates(ctx, func(string) ErasureState { return ErasureState{} })
}

// SetErasureDigest fails if an archive has restarted since ReadErasureStates returned states.
func (c Client) SetErasureDigest(ctx context.Context, states map[string]ErasureState, digest wire.RecordID) error {
	_, err := c.exchangeErasureStates(ctx, func(agentID string) ErasureState {
		return ErasureState{InstanceID: states[agentID].InstanceID, Digest: digest}
	})
	return err
}

func (c Client) exchangeErasureStates(ctx context.Context, newRequest func(agentID string) ErasureState) (map[string]ErasureState, error) {
	states := map[string]ErasureState{}
	var failure error
	var mutex sync.Mutex
	var requests sync.WaitGroup
	for _, agent := range c.Agents {
		requests.Go(func() {
			var state ErasureState
			hasArchive, err := c.requestPage(ctx, agent, ErasureStatePath, newRequest(agent.ID), &state)
			mutex.Lock()
			defer mutex.Unlock()
			failure = errors.Join(failure, err)
			if hasArchive {
				states[agent.ID] = state
			}
		})
	}
	requests.Wait()
	return states, failure
}

// SelectAgents returns a client of the agents for which isSelected is true.
func (c Client) SelectAgents(isSelected func(agentID string) bool) Client {
	var agents []cluster.Server
	for _, agent := range c.Agents {
		if isSelected(agent.ID) {
			agents = append(agents, agent)
		}
	}
	c.Agents = agents
	return c
}
