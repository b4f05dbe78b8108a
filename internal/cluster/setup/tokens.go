package setup

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/coast"
)

// Tokens are the secrets that a cluster was set up with.
type Tokens struct {
	SiteTokens    map[string]string `json:"site_tokens"`
	ConsoleToken  string            `json:"console_token"`
	OperatorToken string            `json:"operator_token"`
	AdminToken    string            `json:"admin_token"`
}

// tokensFile is the content of tokens.json.
type tokensFile struct {
	Tokens
	ExpiresMs map[string]int64 `json:"expires_ms"` // by the credential's id
}

func tokensPath(dir string) string { return filepath.Join(dir, "tokens.json") }

func readTokens(path string) (tokensFile, error) {
	file := tokensFile{Tokens{SiteTokens: map[string]string{}}, map[string]int64{}}
	text, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(text, &file)
	}
	if err != nil {
		return file, fmt.Errorf("reading %s: %w", path, err)
	}
	return file, nil
}

// KeepSiteToken notes the token that a running cluster has just issued to a new site, if the folder is one that Write wrote.
// Otherwise the next Write would make the site another, which no running node knows. One that Write has made already may be in use, and stays.
func KeepSiteToken(dir, site, token string) error {
	file, err := readTokens(tokensPath(dir))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil || file.SiteTokens[site] != "" {
		return err
	}
	file.SiteTokens[site] = token
	file.ExpiresMs[credential.Of(token, credential.Credential{}).ID] = time.Now().Add(credential.Lifetime).UnixMilli()
	return WriteJSON(tokensPath(dir), file)
}

// keepTokens issues the tokens that are missing, or that the plan renews, and returns them all with their credentials.
func (plan Plan) keepTokens(c coast.Coast, now time.Time) (Tokens, []credential.Credential, error) {
	path := tokensPath(plan.Dir)
	file, err := readTokens(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return Tokens{}, nil, err
	}
	var credentials []credential.Credential
	keep := func(token string, role credential.Role, site string) string {
		wanted := credential.Credential{Role: role, Site: site, Name: cmp.Or(site, string(role)), Note: "from set-up"}
		kept := credential.Of(token, wanted)
		kept.ExpiresMs = file.ExpiresMs[kept.ID]
		if token == "" || plan.RenewExpired && kept.Expired(now.UnixMilli()) || slices.Contains(plan.Renew, role) {
			token = credential.NewToken()
			kept = credential.Of(token, wanted)
		}
		kept.ExpiresMs = cmp.Or(kept.ExpiresMs, now.Add(credential.Lifetime).UnixMilli())
		file.ExpiresMs[kept.ID] = kept.ExpiresMs
		credentials = append(credentials, kept)
		return token
	}
	file.AdminToken = keep(file.AdminToken, credential.Admin, "")
	file.OperatorToken = keep(file.OperatorToken, credential.Operator, "")
	file.ConsoleToken = keep(file.ConsoleToken, credential.Console, "")
	for _, site := range c.Sites {
		file.SiteTokens[site.ID] = keep(file.SiteTokens[site.ID], credential.Site, site.ID)
	}
	return file.Tokens, credentials, WriteJSON(path, file)
}
