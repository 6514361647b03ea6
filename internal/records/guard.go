package records

import "context"

type writeGuardKey struct{}

// WithWriteGuard returns a context in which a write calls guard after it has chosen its version, and before it sends
// its value. An error of guard ends the write. So a write that begins after guard has returned is never taken for an earlier one.
func WithWriteGuard(ctx context.Context, guard func() error) context.Context {
	return context.WithValue(ctx, writeGuardKey{}, guard)
}

// CheckWriteGuard returns the result of the guard of ctx, or nil without one.
func CheckWriteGuard(ctx context.Context) error {
	if guard, hasGuard := ctx.Value(writeGuardKey{}).(func() error); hasGuard {
		return guard()
	}
	return nil
}
