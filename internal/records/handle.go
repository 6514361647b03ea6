package records

// Handle lets the public client, which embeds it, share its Store with this module's packages and with no others.
type Handle struct{ store *Store }

// NewHandle returns the Handle of store.
func NewHandle(store *Store) Handle { return Handle{store} }

func (h Handle) getStore() *Store { return h.store }

// GetStore returns the Store of a *maskstore.Client.
func GetStore(client interface{ getStore() *Store }) *Store { return client.getStore() }
