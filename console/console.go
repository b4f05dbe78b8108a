// Package console serves the operators' web page, which is built into the program.
package console

import (
	"cmp"
	"embed"
	"encoding/json"
	"html"
	"io"
	"io/fs"
	"mime"
	"net/http"
	"net/url"
	"path"
	"strconv"
	"strings"
	"sync"
)

//go:embed built
var built embed.FS

// Options is what the page must know of its cluster before anybody signs in.
type Options struct {
	NodeURLs func() []string // where it may turn when its own node fails
	SignIn   bool            // people can sign in through a provider
	Chart    bool            // the node has a chart to serve
}

// Handler serves the page. It needs no credential, since the page holds no data.
func Handler(options Options) http.Handler {
	page, _ := fs.Sub(built, "built/page") // fails only for a malformed name
	return serve(page, options)
}

func serve(page fs.FS, options Options) http.Handler {
	files := http.FileServerFS(page)
	assets := sync.OnceValue(func() map[string][]byte { return readAssets(page) })
	_, unbuilt := fs.Stat(page, "index.html")
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", securityPolicy(options))
		w.Header().Set("Referrer-Policy", "no-referrer")
		w.Header().Set("Cache-Control", "no-cache")
		switch {
		case unbuilt != nil:
			http.Error(w, "This program was built without its console. Build it with `make build`.", http.StatusNotFound)
		case r.URL.Path == "/settings.json":
			w.Header().Set("Content-Type", "application/json")
			_ = json.NewEncoder(w).Encode(map[string]bool{"sign_in": options.SignIn, "chart": options.Chart}) // fails only if the browser has gone
		case r.URL.Path == "/reach.html": // see src/cluster/reach.ts
			nodes := sources(options.NodeURLs())
			w.Header().Set("Content-Security-Policy", "default-src 'none'; frame-ancestors 'self'; connect-src "+nodes)
			w.Header().Set("Content-Type", "text/html; charset=utf-8")
			_, _ = io.WriteString(w, "<!doctype html><title>"+html.EscapeString(nodes)+"</title>") // fails only if the browser has gone
		case assets()[r.URL.Path] != nil:
			sendAsset(w, r.URL.Path, assets()[r.URL.Path])
		default:
			files.ServeHTTP(w, r)
		}
	})
}

// readAssets returns them by their paths in a URL. All readers are sent the same bytes. A file server would give each
// a buffer, and a watch that loads the page on slow links would then have more memory than a node allows strangers.
func readAssets(page fs.FS) map[string][]byte {
	assets := map[string][]byte{}
	names, _ := fs.Glob(page, "assets/*") // fails only for a malformed pattern
	for _, name := range names {
		if asset, err := fs.ReadFile(page, name); err == nil {
			assets["/"+name] = asset
		}
	}
	return assets
}

func sendAsset(w http.ResponseWriter, name string, asset []byte) {
	w.Header().Set("Cache-Control", "max-age=31536000, immutable") // their names hold their hashes
	w.Header().Set("Content-Type", cmp.Or(mime.TypeByExtension(path.Ext(name)), http.DetectContentType(asset)))
	w.Header().Set("Content-Length", strconv.Itoa(len(asset)))
	_, _ = w.Write(asset) // fails only if the browser has gone
}

// securityPolicy lets the page run only its own files and talk only to its own cluster. Trusted types
// make the browser refuse to turn any string into markup, so a vessel's name cannot be, even by a bug.
func securityPolicy(options Options) string {
	return strings.Join([]string{
		"default-src 'none'", "script-src 'self'", "style-src 'self'", "font-src 'self'",
		"img-src 'self' data:", "frame-src 'self'", "connect-src " + sources(options.NodeURLs()),
		"base-uri 'none'", "form-action 'none'", "frame-ancestors 'none'",
		"require-trusted-types-for 'script'", "trusted-types painter",
	}, "; ")
}

func sources(addresses []string) string {
	list := []string{"'self'"}
	for _, address := range addresses {
		if u, err := url.Parse(address); err == nil && u.Host != "" {
			list = append(list, u.Scheme+"://"+u.Host)
		}
	}
	return strings.Join(list, " ")
}
