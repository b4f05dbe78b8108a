package api

// LoggedReport is one line of a region's export: a report as it was sent, and what became of it.
type LoggedReport struct {
	Site   string `json:"site"`
	TimeMs int64  `json:"time_ms"`
	Report
	LoggedMs int64   `json:"logged_ms"`
	Verdict  Verdict `json:"verdict"`
}

// AppendJSON appends the logged report's JSON form, on one line.
func (l *LoggedReport) AppendJSON(b []byte) []byte {
	b = l.Report.AppendJSON(b)
	b = writeString(b[:len(b)-1], `,"site":`, l.Site) // in place of the report's closing brace
	b = writeInteger(b, `,"time_ms":`, l.TimeMs)
	b = writeInteger(b, `,"logged_ms":`, l.LoggedMs)
	return append(writeString(b, `,"verdict":`, string(l.Verdict)), '}')
}
