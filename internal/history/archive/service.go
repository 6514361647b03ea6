package archive

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"pickett.example/maskstore/internal/util/clock"
)

const (
	openRetryInterval = 5 * time.Second
	// maxStartDelay and maxStopDelay bound the agent's waits for the archive's disk.
	maxStartDelay = 5 * time.Second
	maxStopDelay  = 10 * time.Second
)

// Service runs an archive so that none of its failures ends or blocks the caller.
type Service struct {
	directory string
	health    *health
	done      chan struct{}
	// users is shared by the requests, and held exclusively once the archive closes.
	users sync.RWMutex

	mutex     sync.Mutex
	archive   *Archive
	openError error // why archive is nil
}

// StartService opens the archive, repeatedly if that fails, and runs it until ctx ends.
// It returns after the first attempt, or after maxStartDelay.
func StartService(ctx context.Context, network Network, options Options) *Service {
	s := &Service{
		directory: options.Directory, health: newHealth(options.Logger), done: make(chan struct{}),
		openError: errors.New("it waits for its disk, or for the servers' clocks"),
	}
	starting, endStart := context.WithTimeout(s.health.stopped, maxStartDelay)
	go func() {
		defer close(s.done)
		defer s.health.recoverPanic()
		for {
			opened, err := openArchive(ctx, network, options, s.health)
			s.mutex.Lock()
			s.archive, s.openError = opened, err
			s.mutex.Unlock()
			endStart()
			if err == nil {
				s.runArchive(ctx, opened)
				return
			}
			options.Logger.Error("the archive does not open; repair continues", "directory", s.directory, "error", err)
			if !clock.Sleep(ctx, openRetryInterval) {
				return
			}
		}
	}()
	<-starting.Done()
	return s
}

func (s *Service) runArchive(ctx context.Context, opened *Archive) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	defer context.AfterFunc(s.health.stopped, cancel)()
	opened.Run(ctx)
	s.users.Lock()
	if s.health.stopped.Err() != nil {
		return // The last flush remains the state, as after a crash.
	}
	if err := opened.Close(); err != nil {
		s.health.recordError(err)
	}
}

// WaitUntilClosed must follow the end of the context of StartService. It abandons a database that does not close.
func (s *Service) WaitUntilClosed() {
	select {
	case <-s.done:
	case <-s.health.stopped.Done():
	case <-time.After(maxStopDelay):
		s.health.stopArchive(fmt.Errorf("it has not closed within %v", maxStopDelay))
	}
}

func (s *Service) getArchive() (*Archive, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.archive, s.openError
}

func (s *Service) describeError(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("the archive %s: %w", s.directory, err)
}

// CheckHealth returns the reasons for which the archive may lack versions or values. It never waits for the disk.
func (s *Service) CheckHealth() error {
	_, err := s.getArchive()
	return s.describeError(errors.Join(s.health.listProblems(), err))
}

// Execute returns the result of request, or an error once ctx ends or the archive stops.
func (s *Service) Execute(ctx context.Context, request func(*Archive) (any, error)) (any, error) {
	opened, err := s.getArchive()
	if err = errors.Join(s.health.checkResponsive(), err); err != nil {
		return nil, s.describeError(err)
	}
	if !s.users.TryRLock() {
		return nil, errors.New("the agent is stopping")
	}
	type result struct {
		output any
		err    error
	}
	results := make(chan result, 1)
	go func() {
		defer s.users.RUnlock()
		defer s.health.recoverPanic()
		output, err := request(opened)
		results <- result{output, err}
	}()
	select {
	case r := <-results:
		return r.output, r.err
	case <-ctx.Done():
		return nil, ctx.Err()
	case <-s.health.stopped.Done():
		return nil, s.describeError(s.health.checkResponsive())
	}
}

// GetStatistics returns zeros while the archive is not open.
func (s *Service) GetStatistics() Statistics {
	opened, err := s.getArchive()
	if err != nil {
		return Statistics{}
	}
	return opened.GetStatistics()
}
