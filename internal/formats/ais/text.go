package ais

// A transponder's menu offers routine texts beside safety ones, so a call for help may come as either.
// A routine text is a binary message, of an application in ITU-R M.1371-5, annex 5, or IMO SN.1/Circ.289.

// The applications that carry free text: DAC 1, and then the function identifier in 6 bits.
const plainText, broadcastDescription, addressedDescription = 1 << 6, 1<<6 | 29, 1<<6 | 30

// text returns the free text of a message that has any.
func (b bits) text() (text string, isText bool) {
	const addressedBit, structuredBit, radioBits = 38, 39, 20
	const afterFlags, afterAddress = 40, 72
	const sequenceBits = 11 // types 6 and 8 put a request for an acknowledgement before those
	switch kind := b.kind(); kind {
	case 12:
		return b.lettersFrom(afterAddress), true
	case 14:
		return b.lettersFrom(afterFlags), true
	case 6:
		return b.applicationText(afterAddress, 1+sequenceBits)
	case 8:
		return b.applicationText(afterFlags, 1+sequenceBits)
	case 25, 26:
		if b.Length < afterFlags || b.Unsigned(structuredBit, 1) == 0 {
			return "", false
		}
		if kind == 26 {
			b.Length -= radioBits
		}
		if b.Unsigned(addressedBit, 1) == 0 {
			return b.applicationText(afterFlags, sequenceBits)
		}
		if text, isText = b.applicationText(afterAddress, sequenceBits); isText {
			return text, true
		}
		return b.applicationText(afterAddress-2, sequenceBits) // before M.1371-5, no spare bits followed the address
	}
	return "", false
}

// applicationText reads from an application's identifier. In a plain text, so many bits lie between that and the letters.
func (b bits) applicationText(start, plainGapBits int) (text string, isText bool) {
	const identifierBits, linkBits = 16, 10
	if b.Length < start+identifierBits {
		return "", false
	}
	switch b.Unsigned(start, identifierBits) {
	case plainText:
		return b.lettersFrom(start + identifierBits + plainGapBits), true
	case broadcastDescription, addressedDescription:
		return b.lettersFrom(start + identifierBits + linkBits), true
	}
	return "", false
}

func (b bits) lettersFrom(start int) string { return b.Text(start, (b.Length-start)/6) }
