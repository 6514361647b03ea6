package gateway

import (
	"net/http"
	"strings"
	"time"

	"pickett.example/maskstore"
	"pickett.example/maskstore/internal/gateway/token"
)

// authenticate returns the token in the Authorization header of request.
func (h *handler) authenticate(request *http.Request) (*token.Token, *problem) {
	scheme, secret, _ := strings.Cut(request.Header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return nil, problemUnauthorized.withDetail("expected the header Authorization: Bearer TOKEN, with a token of this gateway")
	}
	caller, err := h.tokens.Authenticate(strings.TrimSpace(secret), time.Now())
	if err != nil {
		return nil, problemUnauthorized.withDetail("%v", err)
	}
	return caller, nil
}

// checkAccess decides whether c may apply operation to key. runOperation calls it around each call of the store, whatever
// the route. It authenticates again, because a request can last until after its token's revocation or expiry.
func (h *handler) checkAccess(c *call, operation, key string) *problem {
	caller, refusal := h.authenticate(c.request)
	if refusal != nil {
		return refusal
	}
	if operation == operationChanges && key == "" { // serveChanges checks each key of the result.
		return nil
	}
	if err := maskstore.ValidateKey(key); err != nil {
		return convertError(err)
	}
	permission := token.Write
	if operation == operationLastKnown {
		permission = token.LastKnown
	} else if isRead(operation) {
		permission = token.Read
	}
	if !caller.Scope.AllowsAccess(permission, key) {
		return problemForbidden.withDetail("the token %q lacks the permission %v for the key %q", caller.Name, permission, key)
	}
	return nil
}

// authorizeKey is checkAccess for an operation that has no audit entry yet. It audits
// a refusal. A route calls it so that a refused write takes no memory for its body.
func (h *handler) authorizeKey(c *call, operation, key string) *problem {
	refusal := h.checkAccess(c, operation, key)
	if refusal == nil {
		return nil
	}
	entry := addResult(h.newAuditEntry(c, operation, key), maskstore.Version{}, refusal)
	if h.auditLog.Append(c.getConnectionContext(), entry) != nil {
		return newAuditProblem()
	}
	return refusal
}
