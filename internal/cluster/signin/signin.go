// Package signin asks the authority's OpenID Connect provider who a person is.
//
// The flow is the authorization code's, with PKCE (RFC 7636). The page keeps all of its state, so
// a sign-in may begin at one node and end at another. The provider is needed only at that moment:
// what the person gets is a credential of the cluster's own.
package signin

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/coreos/go-oidc/v3/oidc"
	"golang.org/x/oauth2"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/pki"
)

const (
	providerWithin = 10 * time.Second
	// loginWithin is how long a person may take between logging in and the provider's issuing the token, as for a second factor.
	loginWithin = 5 * time.Minute
)

// The ways for a sign-in to fail that trying again at once would not mend.
var (
	ErrUnproven = errors.New("the provider did not vouch for this sign-in")
	ErrNoRole   = errors.New("has no role in coastpic")
)

// Provider is the authority's OpenID Connect provider.
type Provider struct {
	config     Config
	secret     string
	client     *http.Client
	discovered atomic.Pointer[oidc.Provider] // nil until it has first answered, since a node must start without it
}

// Proof is what a browser brings back from the provider.
type Proof struct {
	Code        string `json:"code"`
	Verifier    string `json:"code_verifier"`
	RedirectURI string `json:"redirect_uri"`
}

// New reads the files that a configuration names.
func New(config Config) (*Provider, error) {
	transport := http.DefaultTransport.(*http.Transport).Clone()
	p := &Provider{config: config, client: &http.Client{Transport: transport, Timeout: providerWithin}}
	if config.ClientSecretFile != "" {
		secret, err := os.ReadFile(config.ClientSecretFile)
		if err != nil {
			return nil, fmt.Errorf(`reading the file that "client_secret_file" names: %w`, err)
		}
		p.secret = strings.TrimSpace(string(secret))
	}
	if config.Authority != "" {
		trusting, err := pki.Trusting(config.Authority)
		if err != nil {
			return nil, err
		}
		transport.TLSClientConfig = &tls.Config{RootCAs: trusting.RootCAs}
	}
	return p, nil
}

// Address returns where to send a browser. The page adds redirect_uri, state, and its verifier's
// challenge, both as code_challenge and as nonce.
//
// Desks are shared, and a person may leave one without signing out. So the provider must always ask who it is.
// Some ignore prompt, so max_age has them say when they last asked (OpenID Connect Core, 3.1.2.1).
func (p *Provider) Address(ctx context.Context) (string, error) {
	provider, err := p.discover(ctx)
	if err != nil {
		return "", err
	}
	return p.oauth(provider, "").AuthCodeURL("", oauth2.SetAuthURLParam("prompt", "login"), oauth2.SetAuthURLParam("max_age", "1")), nil
}

// Identify redeems a proof, and returns the credential that its person may have.
func (p *Provider) Identify(ctx context.Context, proof Proof) (credential.Credential, error) {
	token, err := p.redeem(oidc.ClientContext(ctx, p.client), proof)
	if err != nil {
		return credential.Credential{}, err
	}
	var c claims
	if err := token.Claims(&c); err != nil {
		return credential.Credential{}, fmt.Errorf("%w: %w", ErrUnproven, err)
	}
	if err := checkLogin(token.IssuedAt, c); err != nil {
		return credential.Credential{}, err
	}
	return p.config.credentialFor(token.Subject, c)
}

// checkLogin refuses a token that rests on an earlier login, which may be another person's. Both times are by the provider's clock.
func checkLogin(issued time.Time, c claims) error {
	seconds, stated := c["auth_time"].(float64)
	if !stated {
		return fmt.Errorf("%w: it did not say when this person logged in: have it put auth_time in the ID token", ErrUnproven)
	}
	if age := issued.Sub(time.Unix(int64(seconds), 0)); age.Abs() > loginWithin {
		return fmt.Errorf("%w: it used a login of %v ago: sign out at the provider, and try again", ErrUnproven, age.Round(time.Minute))
	}
	return nil
}

func (p *Provider) redeem(ctx context.Context, proof Proof) (*oidc.IDToken, error) {
	provider, err := p.discover(ctx)
	if err != nil {
		return nil, err
	}
	tokens, err := p.oauth(provider, proof.RedirectURI).Exchange(ctx, proof.Code, oauth2.VerifierOption(proof.Verifier))
	if refusal, refused := errors.AsType[*oauth2.RetrieveError](err); refused && !isBusy(refusal.Response.StatusCode) {
		return nil, fmt.Errorf("%w: it answered %s %s", ErrUnproven, refusal.Response.Status, refusal.ErrorCode)
	}
	if err != nil {
		return nil, fmt.Errorf("the provider does not answer: %w", err)
	}
	signed, _ := tokens.Extra("id_token").(string)
	token, err := provider.Verifier(&oidc.Config{ClientID: p.config.ClientID}).Verify(ctx, signed)
	switch {
	case err != nil && strings.Contains(err.Error(), "fetching keys"): // the library keeps only the words of that error
		return nil, fmt.Errorf("the provider does not give its keys: %w", err)
	case err != nil:
		return nil, fmt.Errorf("%w: %w", ErrUnproven, err)
	case token.Nonce != oauth2.S256ChallengeFromVerifier(proof.Verifier): // which holds even if the provider ignores PKCE
		return nil, fmt.Errorf("%w: another browser began it", ErrUnproven)
	case token.Subject == "":
		return nil, fmt.Errorf("%w: it named nobody", ErrUnproven)
	}
	return token, nil
}

func (p *Provider) discover(ctx context.Context) (*oidc.Provider, error) {
	if provider := p.discovered.Load(); provider != nil {
		return provider, nil
	}
	provider, err := oidc.NewProvider(oidc.ClientContext(ctx, p.client), p.config.Issuer)
	if err != nil {
		return nil, fmt.Errorf("the provider does not answer: %w", err)
	}
	p.discovered.Store(provider)
	return provider, nil
}

func (p *Provider) oauth(provider *oidc.Provider, redirectURI string) *oauth2.Config {
	scopes := p.config.Scopes
	if len(scopes) == 0 {
		scopes = []string{"profile", "email"}
	}
	// Left to find out the style, the library redeems a code twice, and the first try spends it.
	endpoint := provider.Endpoint()
	endpoint.AuthStyle = oauth2.AuthStyleInHeader
	if p.secret == "" || p.config.ClientSecretPost {
		endpoint.AuthStyle = oauth2.AuthStyleInParams
	}
	return &oauth2.Config{
		ClientID: p.config.ClientID, ClientSecret: p.secret, Endpoint: endpoint,
		RedirectURL: redirectURI, Scopes: append([]string{oidc.ScopeOpenID}, scopes...),
	}
}

func isBusy(status int) bool {
	return status >= http.StatusInternalServerError || status == http.StatusTooManyRequests
}
