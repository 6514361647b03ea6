package history

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/distribution"
	"pickett.example/maskstore/internal/util/sentinel"
)

// ErrNoArchive means that every listed repair agent has answered, and none has an archive.
var ErrNoArchive = sentinel.New("no repair agent in repair_agents has an archive_directory")

// secondArchiveTimeout is how long a query waits for the other archives once one has answered.
const secondArchiveTimeout = 3 * time.Second

// Client calls the archives among a host's repair agents.
type Client struct {
	distribution.AgentClient
	Agents []cluster.Server
}

type response struct {
	agentID string
	body    []byte // empty if the agent has no archive
	err     error
}

// callAgents returns a channel that gets one response for each agent.
func (c Client) callAgents(ctx context.Context, path string, input any) <-chan response {
	responses := make(chan response, len(c.Agents))
	encoded, _ := json.Marshal(input) // It has only numbers.
	for _, agent := range c.Agents {
		go func() {
			body, err := c.SendRequest(ctx, agent, http.MethodPost, path, encoded)
			if err != nil {
				err = fmt.Errorf("repair agent %s: %w", agent.ID, sentinel.Mask(err))
			}
			responses <- response{agent.ID, body, err}
		}()
	}
	return responses
}

// requestPage decodes one agent's answer to query into page, unless that agent has no archive.
func (c Client) requestPage(ctx context.Context, agent cluster.Server, path string, query, page any) (hasArchive bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	encoded, _ := json.Marshal(query) // It has no value that JSON lacks.
	body, err := c.SendRequest(ctx, agent, http.MethodPost, path, encoded)
	if err == nil && len(body) == 0 {
		return false, nil
	}
	if err = cmp.Or(err, json.Unmarshal(body, page)); err != nil {
		return false, fmt.Errorf("repair agent %s: %w", agent.ID, err)
	}
	return true, nil
}

// Answer has the archives' replies to one Query.
type Answer struct {
	Pages map[string]Page // by agent ID
	// Failure, unless nil, names the agents that have not answered. They may have what Pages lack.
	Failure error
}

// Merge returns the result of MergePages.
func (a Answer) Merge() Page {
	var pages []Page
	for _, agentID := range slices.Sorted(maps.Keys(a.Pages)) {
		pages = append(pages, a.Pages[agentID])
	}
	return MergePages(pages)
}

// Query fails unless an archive answers. It returns early once isSufficient accepts a page.
func (c Client) Query(ctx context.Context, query Query, isSufficient func(Page) bool) (Answer, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses := c.callAgents(ctx, QueryPath, query)
	answer := Answer{Pages: map[string]Page{}}
	for range c.Agents {
		next := <-responses
		var page Page
		if next.err == nil && len(next.body) > 0 {
			next.err = json.Unmarshal(next.body, &page)
		}
		if next.err != nil || len(next.body) == 0 {
			answer.Failure = errors.Join(answer.Failure, next.err)
			continue
		}
		answer.Pages[next.agentID] = page
		if isSufficient(page) {
			break
		}
		timeout := secondArchiveTimeout
		if len(page.Entries) == 0 && !page.IsCurrent { // The archive may not follow the record, and then answers at once.
			timeout *= 2
		}
		defer time.AfterFunc(timeout, cancel).Stop()
	}
	if len(answer.Pages) == 0 {
		return Answer{}, cmp.Or(answer.Failure, ErrNoArchive)
	}
	return answer, nil
}

// Erase fails unless every agent has answered, because a silent one may have an archive.
func (c Client) Erase(ctx context.Context, erasures []Erasure) (archiveCount int, err error) {
	responses := c.callAgents(ctx, ErasurePath, erasures)
	for range c.Agents {
		next := <-responses
		err = errors.Join(err, next.err)
		if len(next.body) > 0 {
			archiveCount++
		}
	}
	return archiveCount, err
}
