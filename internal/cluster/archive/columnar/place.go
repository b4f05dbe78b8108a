package columnar

import (
	"iter"
	"math"

	"coastpic/internal/coast"
)

// A file's rows are roughly in order of place, and it has the bounds of each page of their positions. So a harbour's rows are found
// without decoding the coast's. Files of earlier releases have bounds too, which rule out less.

// degreeUnit is what a column of positions has for one degree.
const degreeUnit = 1e7

// AlongCurve returns where a position lies on a curve that fills the plane without a leap (Hilbert's). Rows in that order have
// pages with narrow bounds.
func AlongCurve(lat, lon int32) (along uint64) {
	x, y := uint32(lon)^1<<31, uint32(lat)^1<<31
	for bit := 31; bit >= 0; bit-- {
		right, up := x>>bit&1, y>>bit&1
		along = along<<2 | uint64(3*right^up)
		if up == 0 {
			x, y = y^-right, x^-right
		}
	}
	return along
}

// interval has both its ends.
type interval struct{ low, high int64 }

var anywhere = interval{math.MinInt64, math.MaxInt64}

// digitsAround allows for rounding.
func digitsAround(lowDeg, highDeg float64) interval {
	const slack, beyond = 2, 1000
	digits := func(deg float64) int64 { return int64(min(max(deg, -beyond), beyond) * degreeUnit) }
	return interval{digits(lowDeg) - slack, digits(highDeg) + slack}
}

func (i interval) has(value int64) bool { return i.low <= value && value <= i.high }

// Near yields, in order, the rows whose positions are in a box, and maybe some others: all, if the box is nil. It calls beforeStep for
// each page, and ends at a failure. Meanwhile those two columns must not be read for other rows.
func (r *Rows) Near(box *coast.Bounds, latColumn, lonColumn int, beforeStep func()) iter.Seq[int] {
	lats, lons := anywhere, anywhere
	if box != nil {
		lats = digitsAround(box.South, box.North)
	}
	if box != nil && -180 < box.West && box.West <= box.East && box.East < 180 { // unless it is at the antimeridian
		lons = digitsAround(box.West, box.East)
	}
	return func(yield func(int) bool) {
		latPages, lonPages := r.boundsOf(latColumn), r.boundsOf(lonColumn)
		for row := 0; row < r.count && r.err == nil; {
			if next := max(latPages.firstWith(lats, row), lonPages.firstWith(lons, row)); next > row {
				row = next
				continue
			}
			beforeStep()
			as, bs := r.pair(latColumn, lonColumn, row)
			for k := range as {
				if lats.has(as[k]) && lons.has(bs[k]) && !yield(row+k) {
					return
				}
			}
			row += len(as)
		}
	}
}

// pageBounds are those of a column's pages that have not been passed.
type pageBounds []pageBound

type pageBound struct {
	end int // the row after its last
	interval
}

// boundsOf returns none if the file has none.
func (r *Rows) boundsOf(column int) (pages pageBounds) {
	chunk := r.integers[column].chunk
	if chunk == nil {
		return nil
	}
	bounds, boundsErr := chunk.ColumnIndex()
	places, err := chunk.OffsetIndex()
	if boundsErr != nil || err != nil || bounds.NumPages() != places.NumPages() {
		return nil
	}
	for page := range bounds.NumPages() {
		end := r.count
		if page+1 < places.NumPages() {
			end = int(places.FirstRowIndex(page + 1))
		}
		pages = append(pages, pageBound{end, interval{bounds.MinValue(page).Int64(), bounds.MaxValue(page).Int64()}})
	}
	return pages
}

// firstWith returns the first row from some row on whose page may have a value in an interval.
func (pages *pageBounds) firstWith(wanted interval, row int) int {
	for ; len(*pages) > 0; *pages = (*pages)[1:] {
		page := (*pages)[0]
		if page.end > row && page.low <= wanted.high && wanted.low <= page.high {
			break
		}
		row = max(row, page.end)
	}
	return row
}
