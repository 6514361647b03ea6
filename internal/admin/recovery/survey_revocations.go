package recovery

import (
	"cmp"
	"errors"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/distribution"
	"pickett.example/maskstore/internal/repair/task"
)

// After any Activate a server accepts every certificate that its revocation list spares. So a survey
// first merges the list of each server that takes part, and activates only servers that have received the result.

// maxListUploadCount uploads share this host's link.
const maxListUploadCount = 4

// serverList is what a survey knows about the revocation list of one server.
type serverList struct {
	version  uint64 // as announced, or as last sent to the server
	isMerged bool   // this host has the entries of the announced list
	isStale  bool   // the last upload failed
}

// mergeRevocations downloads the announced lists that this host may lack, one at a time, because they share its link.
// It returns the servers whose lists are still unknown, and the first of their errors. distribution.ErrUnmergeableList ends it, and names none.
func (s *survey) mergeRevocations() (failedIDs []string, err error) {
	mergedVersions := map[uint64]bool{0: true, s.env.Store().Revocations().GetVersion(): true}
	failures := map[string]error{}
	for _, server := range s.allServers {
		list := s.lists[server.ID]
		if list == nil || list.isMerged || mergedVersions[list.version] {
			continue
		}
		downloaded, err := s.DownloadRevocations(server, list.version)
		if errors.Is(err, distribution.ErrUnmergeableList) {
			return nil, err
		}
		list.isMerged, failures[server.ID] = err == nil, err
		if downloaded.HasContentVersion() {
			mergedVersions[downloaded.GetVersion()] = true
		}
	}
	if err := s.env.Err(); err != nil {
		return nil, err
	}
	for _, server := range s.allServers {
		if list := s.lists[server.ID]; list != nil {
			if list.isMerged = list.isMerged || mergedVersions[list.version]; !list.isMerged {
				failedIDs, err = append(failedIDs, server.ID), cmp.Or(err, failures[server.ID])
			}
		}
	}
	return failedIDs, err
}

// uploadRevocations sends this host's list, once, to each server that takes part and has another version.
func (s *survey) uploadRevocations() {
	version := s.env.Store().Revocations().GetVersion()
	var recipients []cluster.Server
	for _, server := range s.allServers {
		if list := s.lists[server.ID]; list != nil && list.version != version {
			recipients = append(recipients, server)
		}
	}
	_ = task.RunEach(task.NewSemaphore(s.env, maxListUploadCount), recipients, func(server cluster.Server) error { // It fails only when env stops.
		_, err := s.PollServer(server)
		s.lists[server.ID].version, s.lists[server.ID].isStale = version, err != nil
		return nil
	})
}

func (s *survey) hasStaleList(serverID string) bool {
	return s.lists[serverID] != nil && s.lists[serverID].isStale
}
