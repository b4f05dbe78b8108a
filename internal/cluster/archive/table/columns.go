// Package table writes a stretch of a sector's log as a Parquet file, and reads it back bit for
// bit. Each report is a row. The few records without reports ride in the file's metadata.
// docs/history.sql describes the columns, and journal/history-encoding.md why they are these.
package table

import (
	"github.com/parquet-go/parquet-go"

	"coastpic/internal/cluster/archive/columnar"
)

// The columns that hold integers.
const (
	sequenceColumn = iota
	placeColumn
	loggedColumn
	timeColumn
	latColumn
	lonColumn
	veColumn
	vnColumn
	existenceColumn
	mmsiColumn
	hasParticularsColumn
	shipTypeColumn
	lengthColumn
	beamColumn
	imoColumn
	hasHeadingColumn
	headingColumn
	hasStatusColumn
	statusColumn
	seenColumn
	fixColumn
	sizeColumns     // each holds the bits of a float64
	digitsColumns   = sizeColumns + len(sizeNames)
	exponentColumns = digitsColumns + len(covNames)
	integerColumns  = exponentColumns + len(covNames)
)

// The columns that hold strings.
const (
	siteColumn = iota
	labelColumn
	verdictColumn
	nameColumn
	callSignColumn
	destinationColumn
	remaindersColumn
	stringColumns
)

var covNames = [...]string{"ee", "en", "eve", "evn", "nn", "nve", "nvn", "veve", "vevn", "vnvn"}

var sizeNames = [...]string{"to_bow_m", "to_stern_m", "to_port_m", "to_starboard_m", "draught_m"}

// Decimal places of the columns that have a fixed number.
const (
	degreePlaces, degreeUnit       = 7, 1e7
	speedPlaces, speedUnit         = 3, 1e3
	existencePlaces, existenceUnit = 4, 1e4
	headingPlaces, headingUnit     = 2, 1e2
)

var schema = newSchema()

func newSchema() *columnar.Schema {
	delta, plain, listed := columnar.Delta, columnar.Plain, columnar.Listed
	integers := [integerColumns]columnar.Column{
		sequenceColumn:       delta("sequence", parquet.Int(64)).Bounded(),
		placeColumn:          delta("place", parquet.Int(32)),
		loggedColumn:         delta("logged_ms", parquet.Int(64)).Bounded(),
		timeColumn:           delta("time_ms", parquet.Int(64)).Bounded(),
		latColumn:            delta("lat", parquet.Decimal(degreePlaces, 10, parquet.Int64Type)).Bounded(),
		lonColumn:            delta("lon", parquet.Decimal(degreePlaces, 10, parquet.Int64Type)).Bounded(),
		veColumn:             delta("ve", parquet.Decimal(speedPlaces, 10, parquet.Int64Type)),
		vnColumn:             delta("vn", parquet.Decimal(speedPlaces, 10, parquet.Int64Type)),
		existenceColumn:      listed("existence", parquet.Decimal(existencePlaces, 10, parquet.Int64Type)),
		mmsiColumn:           listed("mmsi", parquet.Uint(32)),
		hasParticularsColumn: plain("has_particulars", parquet.Leaf(parquet.BooleanType)),
		shipTypeColumn:       listed("ship_type", parquet.Uint(32)),
		lengthColumn:         listed("length_m", parquet.Uint(32)),
		beamColumn:           listed("beam_m", parquet.Uint(32)),
		imoColumn:            listed("imo", parquet.Uint(32)),
		hasHeadingColumn:     plain("has_heading", parquet.Leaf(parquet.BooleanType)),
		headingColumn:        delta("heading_deg", parquet.Decimal(headingPlaces, 10, parquet.Int64Type)),
		hasStatusColumn:      plain("has_status", parquet.Leaf(parquet.BooleanType)),
		statusColumn:         listed("status", parquet.Uint(32)),
		seenColumn:           delta("seen_ms", parquet.Int(64)),
		fixColumn:            delta("fix_ms", parquet.Int(64)),
	}
	for i, name := range sizeNames {
		integers[sizeColumns+i] = listed(name, parquet.Leaf(parquet.DoubleType))
	}
	for i, name := range covNames {
		integers[digitsColumns+i] = delta("cov_"+name+"_digits", parquet.Int(32))
		integers[exponentColumns+i] = columnar.Small("cov_" + name + "_exponent")
	}
	texts := [stringColumns]columnar.Column{
		siteColumn:        listed("site", parquet.String()),
		labelColumn:       listed("label", parquet.String()),
		verdictColumn:     listed("verdict", parquet.String()),
		nameColumn:        listed("name", parquet.String()),
		callSignColumn:    listed("call_sign", parquet.String()),
		destinationColumn: listed("destination", parquet.String()),
		remaindersColumn:  columnar.Bytes("remainders"),
	}
	return columnar.NewSchema("reports", integers[:], texts[:])
}
