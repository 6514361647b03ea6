package history

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"pickett.example/maskstore/internal/cluster"
	"pickett.example/maskstore/internal/cluster/distribution"
	"pickett.example/maskstore/internal/sentinel"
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
	body []byte // empty if the agent has no archive
	err  error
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
			responses <- response{body, err}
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

// Query merges the archives' pages. It returns early once isSufficient accepts the result.
func (c Client) Query(ctx context.Context, query Query, isSufficient func(Page) bool) (merged Page, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	responses := c.callAgents(ctx, QueryPath, query)
	var pages []Page
	for range c.Agents {
		next := <-responses
		var page Page
		if next.err == nil && len(next.body) > 0 {
			next.err = json.Unmarshal(next.body, &page)
		}
		if next.err != nil || len(next.body) == 0 {
			err = errors.Join(err, next.err)
			continue
		}
		pages = append(pages, page)
		if merged = MergePages(pages); isSufficient(merged) {
			break
		}
		defer time.AfterFunc(secondArchiveTimeout, cancel).Stop()
	}
	switch {
	case len(pages) > 0:
		return merged, nil
	case err == nil:
		return Page{}, ErrNoArchive
	default:
		return Page{}, err
	}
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
