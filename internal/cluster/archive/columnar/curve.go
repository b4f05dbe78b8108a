package columnar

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
