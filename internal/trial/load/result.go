package load

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"coastpic/api"
	"coastpic/internal/trial/score"
	"coastpic/internal/trial/score/report"
)

// Result is what one share of a run measured, or several shares together. internal/trial/README.md defines each figure.
type Result struct {
	Scenario string `json:"scenario"`
	Seed     uint64 `json:"seed"`
	StartMs  int64  `json:"start_ms"`
	Seconds  int    `json:"seconds"` // that were measured
	Shares   []int  `json:"shares"`
	OfShares int    `json:"of_shares"`
	Consoles int    `json:"consoles"`

	Picture            Delays `json:"picture"`
	StraitPicture      Delays `json:"strait_picture"`
	WholePicture       Delays `json:"whole_picture"`
	Revision           Delays `json:"revision"`
	LateScan           Delays `json:"late_scan"`
	Final              Delays `json:"final"`
	Acknowledgement    Delays `json:"acknowledgement"`
	FarAcknowledgement Delays `json:"far_acknowledgement"` // which the other leaves out
	Sending            Delays `json:"sending"`             // behind schedule, which is the load's own fault

	WorstPictureMs         Timeline `json:"worst_picture_ms,omitempty"`
	WorstAcknowledgementMs Timeline `json:"worst_acknowledgement_ms,omitempty"`

	Verdicts      api.Counts `json:"verdicts"`       // a report that was given up on counts as retry
	DueLate       int        `json:"due_late"`       // reports that the scenario itself delays by over 10 s
	Timely        int        `json:"timely"`         // reports that were due within 8 s of their time
	TimelyRefused int        `json:"timely_refused"` // those of them that ended late, or unanswered
	Sent          int        `json:"sent"`           // reports, counted again for each attempt
	Retried       int        `json:"retried"`        // those of them that were answered retry, or not at all
	Failovers     int        `json:"failovers"`
	Reconnects    int        `json:"reconnects"`
	WentBack      int        `json:"went_back"` // pictures whose version did not rise
	FirstFailure  string     `json:"first_failure,omitempty"`
	ConsoleBytes  int64      `json:"console_bytes"`

	SiteProcesses int     `json:"site_processes,omitempty"`
	SiteCores     float64 `json:"site_cores,omitempty"` // of all those together

	Nodes []Cost        `json:"nodes,omitempty"`
	Trend Trend         `json:"trend,omitempty"` // of a long run in one share
	Score *score.Result `json:"-"`
}

// Merge adds another share of the same run.
func (r *Result) Merge(other *Result) error {
	if r.Scenario != other.Scenario || r.Seed != other.Seed || r.StartMs != other.StartMs || r.OfShares != other.OfShares {
		return errors.New("it is of another run: the scenario, seed, start and number of shares must all be the same")
	}
	for _, share := range other.Shares {
		if slices.Contains(r.Shares, share) {
			return fmt.Errorf("share %d is there twice", share)
		}
	}
	r.Shares = append(r.Shares, other.Shares...)
	r.Seconds = min(r.Seconds, other.Seconds)
	r.Consoles += other.Consoles
	theirs := other.delays()
	for i, row := range r.delays() {
		row.merge(*theirs[i].Delays)
	}
	r.WorstPictureMs.merge(other.WorstPictureMs)
	r.WorstAcknowledgementMs.merge(other.WorstAcknowledgementMs)
	r.Timely += other.Timely
	r.TimelyRefused += other.TimelyRefused
	r.Verdicts.Add(other.Verdicts)
	r.DueLate += other.DueLate
	r.Sent += other.Sent
	r.Retried += other.Retried
	r.Failovers += other.Failovers
	r.Reconnects += other.Reconnects
	r.WentBack += other.WentBack
	r.FirstFailure = cmp.Or(r.FirstFailure, other.FirstFailure)
	r.ConsoleBytes += other.ConsoleBytes
	r.SiteProcesses, r.SiteCores = r.SiteProcesses+other.SiteProcesses, r.SiteCores+other.SiteCores
	if r.Trend = nil; len(r.Nodes) < len(other.Nodes) {
		r.Nodes = other.Nodes
	}
	return nil
}

// RetryPercent is the share of reports sent that got no verdict but retry. It is NaN if none was sent.
func (r *Result) RetryPercent() float64 { return 100 * float64(r.Retried) / float64(r.Sent) }

func (r *Result) nodeCores() (cores float64) {
	for _, node := range r.Nodes {
		if node.Name != OwnName {
			cores += node.Cores
		}
	}
	return cores
}

type namedDelays struct {
	name string
	*Delays
}

func (r *Result) delays() []namedDelays {
	return []namedDelays{
		{"picture", &r.Picture},
		{"picture, strait's consoles", &r.StraitPicture},
		{"picture, whole coast in JSON", &r.WholePicture},
		{"revision", &r.Revision},
		{"late scan, until shown", &r.LateScan},
		{"final", &r.Final},
		{"acknowledgement", &r.Acknowledgement},
		{"acknowledgement, far sites", &r.FarAcknowledgement},
		{"sending, behind schedule", &r.Sending},
	}
}

// String lays the result out for a terminal.
func (r *Result) String() string {
	var text strings.Builder
	seconds, v := max(r.Seconds, 1), r.Verdicts
	fmt.Fprintf(&text, "%s, seed %d, %d of %d shares: %d s measured, %d reports a second, %d consoles reading %.1f MB/s\n\n",
		r.Scenario, r.Seed, len(r.Shares), r.OfShares, r.Seconds, v.Total()/seconds, r.Consoles, float64(r.ConsoleBytes)/1e6/float64(seconds))
	table := tabwriter.NewWriter(&text, 0, 0, 3, ' ', 0)
	fmt.Fprintln(table, "delay\tcount\tmissed\tp50\tp99\tworst")
	for _, row := range r.delays() {
		if row.Count() > 0 {
			fmt.Fprintf(table, "%s\t%d\t%d\t%s\t%s\t%s\n", row.name, row.Count(), row.Missed, row.quantileText(0.5), row.quantileText(0.99), row.quantileText(1))
		}
	}
	if len(r.Nodes) > 0 {
		fmt.Fprintln(table, "\nprocess\tcores\tpeak memory")
	}
	for _, node := range r.Nodes {
		fmt.Fprintf(table, "%s\t%.2f\t%d MiB\n", node.Name, node.Cores, node.PeakBytes>>20)
	}
	if r.SiteProcesses > 0 {
		fmt.Fprintf(table, "%d sites\t%.2f\n", r.SiteProcesses, r.SiteCores)
	}
	if len(r.Trend) > 0 {
		r.Trend.write(table)
	}
	_ = table.Flush() // a strings.Builder cannot fail
	if cores := r.nodeCores(); cores > 0 && v.Total() > 0 && len(r.Shares) == r.OfShares {
		fmt.Fprintf(&text, "the nodes took %.2f cores, or %.2f for each 100,000 reports a second\n", cores, cores*1e5*float64(seconds)/float64(v.Total()))
	}
	fmt.Fprintf(&text, "\nverdicts: %d accepted, %d duplicate, %d conflict, %d late, %d invalid, %d unanswered; %d were due over 10 s late\n",
		v.Accepted, v.Duplicate, v.Conflict, v.Late, v.Invalid, v.Retry, r.DueLate)
	if r.Sent > 0 {
		fmt.Fprintf(&text, "retry: %.4f%%, or %d of %d reports sent, counting each attempt\n", r.RetryPercent(), r.Retried, r.Sent)
		fmt.Fprintf(&text, "timely reports refused: %.4f%%, or %d of %d\n", 100*float64(r.TimelyRefused)/float64(max(1, r.Timely)), r.TimelyRefused, r.Timely)
	}
	if spells := r.WorstPictureMs.spellsOver(pictureWithinMs); spells != "" {
		fmt.Fprintf(&text, "pictures took over 2 s, or never came, at %s\n", spells)
	}
	if spells := r.WorstAcknowledgementMs.spellsOver(1000); spells != "" {
		fmt.Fprintf(&text, "acknowledgements took over 1 s at %s\n", spells)
	}
	fmt.Fprintf(&text, "sites failed over %d times, consoles %d times; %d versions went back\n", r.Failovers, r.Reconnects, r.WentBack)
	if r.FirstFailure != "" {
		fmt.Fprintf(&text, "the first failure: %s\n", r.FirstFailure)
	}
	if r.Score != nil {
		fmt.Fprintf(&text, "\n%s", report.Text([]*score.Result{r.Score}, true))
	}
	return text.String()
}
