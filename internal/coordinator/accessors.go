package coordinator

import (
	"log/slog"

	"pickett.example/maskstore/internal/pki"
)

// Credentials returns those with which the coordinator was opened.
func (c *Coordinator) Credentials() *pki.Credentials { return c.options.Credentials }

// Logger returns the coordinator's logger, which is never nil.
func (c *Coordinator) Logger() *slog.Logger { return c.options.Logger }
