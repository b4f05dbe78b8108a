package columns

// Texts codes some columns: the lengths of each, and then its letters. The texts that it reads share their memory, but not the bytes'.
func Texts[Row any](c *Coder, rows []Row, fields ...*string) {
	for _, field := range fields {
		if c.reading {
			c.readTexts(columnOf(rows, field))
		} else {
			c.writeTexts(columnOf(rows, field))
		}
	}
}

func (c *Coder) writeTexts(texts column[string]) {
	lengths := c.room(texts.rows)
	for row := range lengths {
		lengths[row] = int64(len(*texts.at(row)))
	}
	Integers(c, lengths, &lengths[0])
	b := c.bytes
	for row := range lengths {
		b = append(b, *texts.at(row)...)
	}
	c.bytes = b
}

func (c *Coder) readTexts(texts column[string]) {
	lengths := c.room(texts.rows)
	Integers(c, lengths, &lengths[0])
	left := int64(len(c.bytes))
	for _, length := range lengths {
		if length < 0 || length > left {
			c.fail()
			return
		}
		left -= length
	}
	letters := string(c.bytes[:int64(len(c.bytes))-left])
	c.bytes = c.bytes[len(letters):]
	for row, length := range lengths {
		*texts.at(row), letters = letters[:length], letters[length:]
	}
}
