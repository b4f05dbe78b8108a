package passage

import (
	"bytes"
	"encoding/csv"
	"testing"

	"coastpic/api"
)

func TestANameStaysTextInASpreadsheet(t *testing.T) {
	for name, want := range map[string]string{
		"3 BROTHERS": "3 BROTHERS", `A "B", C-D`: `A "B", C-D`, "=1+1": "'=1+1", " @SUM(A1)": "' @SUM(A1)", "\t-2+3": "'\t-2+3",
		"A;=B1": "A;'=B1", "A\n+B1": "A\n'+B1", "007": "'007", "1-2": "'1-2", "1234E567": "'1234E567",
	} {
		var file bytes.Buffer
		_ = WriteCSV(&file, api.Passages{Passages: []api.Passage{{ID: "A", Name: name}}, Gaps: []api.TrailGap{{Why: api.NotKept}}})
		if rows, err := csv.NewReader(&file).ReadAll(); err != nil || rows[1][8] != "not_kept" || rows[2][2] != want {
			t.Errorf("%q gives %q: %v", name, rows, err)
		}
	}
}
