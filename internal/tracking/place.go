package tracking

// Place is where a vessel was at a time.
type Place = Fix
