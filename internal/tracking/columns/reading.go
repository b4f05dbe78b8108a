package columns

import "coastpic/api"

// Reading names the numbers of a report among the first row's fields. Rows of any type that has them all can share their columns.
type Reading struct {
	State      *api.State
	Existence  *float64
	HeadingDeg *api.Optional[float64]
	Status     *api.Optional[uint8]
	MMSI       *uint32
	SeenMs     *int64
}

// Readings codes the numbers of some reports. Logs hold them in this order.
func Readings[Row any](c *Coder, rows []Row, r Reading) {
	Numbers(c, rows, &r.State.Lat, &r.State.Lon, &r.State.Ve, &r.State.Vn, r.Existence, &r.HeadingDeg.Value)
	for i := range r.State.Cov {
		Numbers(c, rows, &r.State.Cov[i])
	}
	Flags(c, rows, &r.HeadingDeg.Given, &r.Status.Given)
	Integers(c, rows, &r.Status.Value)
	Integers(c, rows, r.MMSI)
	Integers(c, rows, r.SeenMs)
}
