package credential

import "context"

type callerKey struct{}

// WithCaller returns a request's context, marked with the credential that the request came with.
func WithCaller(ctx context.Context, c Credential) context.Context {
	return context.WithValue(ctx, callerKey{}, c)
}

// Caller returns the credential that a request came with. Every guarded request has one.
func Caller(ctx context.Context) Credential {
	c, _ := ctx.Value(callerKey{}).(Credential)
	return c
}

// Holder names who is charged for what the credential uses. A person has a new one with each sign-in.
func (c Credential) Holder() string {
	if c.IsSignIn() {
		return "person " + c.Subject
	}
	return "credential " + c.ID
}

// Who is the name under which the holder's acts are logged.
func (c Credential) Who() string {
	if c.Name != "" {
		return c.Name
	}
	return string(c.Role) + "-" + c.ID
}
