package coordinator

import "pickett.example/maskstore/internal/pki"

// Identity returns the identity in the client's current certificate.
func (c *Coordinator) Identity() pki.Identity { return c.options.Credentials.Identity() }
