package columnar

import "iter"

// Between yields those of the first rows whose value in a column of integers is from low to high. It ends at a failure.
func (r *Rows) Between(column int, low, high int64, rows int) iter.Seq[int] {
	return func(yield func(int) bool) {
		c := &r.integers[column]
		for row := 0; row < rows; row = c.first + len(c.values) {
			if r.value(c, row); r.err != nil || c.chunk == nil {
				return
			}
			for place, value := range c.values {
				if low <= value && value <= high && !yield(c.first+place) {
					return
				}
			}
		}
	}
}
