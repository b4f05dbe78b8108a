// Package shown keeps what consoles were shown: the tracks of each revision 0 and final, without their sources.
// Unlike the reports they are rounded, to about a centimetre, and their uncertainty only ever upwards.
// docs/history.sql describes the columns, and journal/history-tracks.md why they are these.
package shown

import (
	"github.com/parquet-go/parquet-go"

	"coastpic/internal/cluster/archive/columnar"
)

// The columns that hold integers. Those from latColumn on are a track's numbers.
const (
	timeColumn = iota
	finalColumn
	mmsiColumn
	seenColumn
	latColumn
	lonColumn
	veColumn
	vnColumn
	existenceColumn
	headingColumn
	statusColumn
	flagsColumn
	boundColumn
	witnessesColumn
	extentColumns
	sigmaColumns       = extentColumns + len(extentNames)
	correlationColumns = sigmaColumns + len(axes)
	integerColumns     = correlationColumns + len(pairs)
)

// The columns that hold strings.
const (
	idColumn = iota
	wasColumn
	particularsColumn
	partOfColumn
	maybeWasColumn
	textColumns
)

// Decimal places.
const (
	degreePlaces      = 7
	speedPlaces       = 3
	existencePlaces   = 4
	headingPlaces     = 2
	correlationPlaces = 3
	extentPlaces      = 1
)

var extentNames = [...]string{"ee", "en", "nn"}

// absent stands for a heading or a status that is not known.
const absent = -1

// axes are those of the covariance, with their variances' places in it.
var axes = [...]struct {
	name          string
	place, places int
}{{"e", 0, 2}, {"n", 4, 2}, {"ve", 7, speedPlaces}, {"vn", 9, speedPlaces}}

// pairs of axes, with their covariances' places.
var pairs = [...]struct{ a, b, place int }{{0, 1, 1}, {0, 2, 2}, {0, 3, 3}, {1, 2, 5}, {1, 3, 6}, {2, 3, 8}}

var schema = newSchema()

func newSchema() *columnar.Schema {
	decimal := func(name string, places int) columnar.Column {
		return columnar.Delta(name, parquet.Decimal(places, 10, parquet.Int64Type))
	}
	degrees := parquet.Decimal(degreePlaces, 10, parquet.Int64Type)
	integers := [integerColumns]columnar.Column{
		timeColumn:      columnar.Delta("time_ms", parquet.Int(64)).Bounded(),
		finalColumn:     columnar.Plain("final", parquet.Leaf(parquet.BooleanType)),
		mmsiColumn:      columnar.Listed("mmsi", parquet.Uint(32)),
		seenColumn:      columnar.Delta("seen_ms", parquet.Int(64)),
		latColumn:       columnar.Delta("lat", degrees).Bounded(),
		lonColumn:       columnar.Delta("lon", degrees).Bounded(),
		veColumn:        decimal("ve", speedPlaces),
		vnColumn:        decimal("vn", speedPlaces),
		existenceColumn: decimal("existence", existencePlaces),
		headingColumn:   decimal("heading_deg", headingPlaces),
		statusColumn:    columnar.Listed("status", parquet.Int(32)),
		flagsColumn:     columnar.Listed("flags", parquet.Int(32)),
		boundColumn:     columnar.Delta("bound_m", parquet.Int(32)),
		witnessesColumn: columnar.Delta("witnesses", parquet.Int(32)),
	}
	for i, name := range extentNames {
		integers[extentColumns+i] = decimal("extent_"+name, extentPlaces)
	}
	for i, axis := range axes {
		integers[sigmaColumns+i] = decimal("sigma_"+axis.name, axis.places)
	}
	for i, pair := range pairs {
		integers[correlationColumns+i] = decimal("correlation_"+axes[pair.a].name+"_"+axes[pair.b].name, correlationPlaces)
	}
	return columnar.NewSchema("tracks", integers[:], []columnar.Column{
		idColumn:          columnar.Listed("id", parquet.String()),
		wasColumn:         columnar.Listed("was", parquet.String()),
		particularsColumn: columnar.Listed("particulars", parquet.JSON()),
		partOfColumn:      columnar.Listed("part_of", parquet.String()),
		maybeWasColumn:    columnar.Listed("maybe_was", parquet.String()),
	})
}
