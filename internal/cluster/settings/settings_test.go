package settings

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const goodConfig = `name: n1
data_dir: data
coast: coast.json
credentials: credentials.json
tls: {authority: ca.pem, certificate: node.pem, key: node.key}
nodes:
  - {name: n1, url: "http://127.0.0.1:8401", bus: "10.0.0.1:8402", log: "10.0.0.1:8403"}
  - {name: n2, url: "https://10.0.0.2:8401", bus: "10.0.0.2:8402"}
`

func TestAWrongConfigurationSaysWhatToFix(t *testing.T) {
	path := filepath.Join(t.TempDir(), "node.yaml")
	read := func(old, replacement string) (Node, error) {
		if err := os.WriteFile(path, []byte(strings.Replace(goodConfig, old, replacement, 1)), 0o600); err != nil {
			t.Fatal(err)
		}
		return Read(path)
	}
	if c, err := read("", ""); err != nil || c.DataDir != filepath.Join(filepath.Dir(path), "data") {
		t.Fatalf("got %+v, %v", c, err)
	}
	for _, test := range []struct{ old, replacement, says string }{
		{"data_dir", "datadir", `unknown field "datadir"`},
		{"coast: coast.json\n", "", `"coast" is missing`},
		{"name: n1\n", "name: n9\n", "list every node there"},
		{"name: n2", "name: n1", "give each its own name"},
		{"https://10.0.0.2", "http://10.0.0.2", "use https"},
		{"10.0.0.2:8402", "10.0.0.2", "write it as HOST:PORT"},
		{`, log: "10.0.0.1:8403"`, "", "no node holds a log"},
		{"nodes:", "archive: {local_days: 2}\nnodes:", "s3://BUCKET"},
		{"nodes:", "archive: {url: 's3://history'}\nnodes:", "endpoint"},
		{"nodes:", "archive: {url: 's3://history', local_days: -2}\nnodes:", "negative"},
		{"nodes:", "replicas: 2\nnodes:", "use 1, 3 or 5"},
		{"nodes:", "replicas: 3\nnodes:", "only 1 nodes hold logs"},
		{"nodes:", "listen: {http: ':8401'}\nnodes:", "beyond loopback"},
		{"nodes:", "limits: {site: {scans_at_once: -1}}\nnodes:", "negative"},
	} {
		if _, err := read(test.old, test.replacement); err == nil || !strings.Contains(err.Error(), test.says) {
			t.Errorf("with %q for %q: %v, want it to say %q", test.replacement, test.old, err, test.says)
		}
	}
}
