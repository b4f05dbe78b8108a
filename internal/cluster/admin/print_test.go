package admin

import (
	"fmt"
	"strings"
	"testing"

	"coastpic/internal/cluster/credential"
	"coastpic/internal/cluster/logbook"
	"coastpic/internal/cluster/node"
)

func TestSilentSitesTakeOneLine(t *testing.T) {
	var sites node.Sites
	for i := range 240 {
		sites.Sites = append(sites.Sites, node.Site{State: "silent"})
		sites.Sites[i].ID = fmt.Sprint("radar-", i)
	}
	sites.Sites[200].State = "suspect"
	var out strings.Builder
	if PrintSites(&out, sites, false); strings.Count(out.String(), "\n") > 5 || !strings.Contains(out.String(), "radar-200") {
		t.Error(out.String())
	}
}

func TestACertificateIsWarnedOfAMonthAhead(t *testing.T) {
	key := []credential.Credential{{Role: credential.Node, Name: "n2", ExpiresMs: 100 * dayMs}}
	for day, warns := range map[int64]bool{69: false, 71: true} {
		var out strings.Builder
		if PrintExpiring(&out, key, day*dayMs); strings.Contains(out.String(), "node n2") != warns {
			t.Errorf("on day %d: %q", day, &out)
		}
	}
}

func TestAClientsTextCannotForgeARowOfTheLogbook(t *testing.T) {
	var out strings.Builder
	PrintLogbook(&out, logbook.Page{Entries: []logbook.Entry{{Who: "a\nb", Detail: "c\n\x1b[2Jd"}}})
	if !strings.Contains(out.String(), "a b") || !strings.Contains(out.String(), "c [2Jd") {
		t.Errorf("%q", &out)
	}
}
