// Package ivef speaks IVEF 0.2.5, the XML in which vessel traffic services exchange their pictures (IALA V-145).
// A reader connects over TCP and logs in. It is then sent a message for each track.
package ivef

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"regexp"
	"time"

	"github.com/google/uuid"
)

const (
	version   = "0.2.5"
	namespace = "http://www.iala-to-be-confirmed.org/XMLSchema/IVEF/" + version
	// LongestFrameBytes is far more than one object takes, with its voyage.
	LongestFrameBytes = 64 << 10
	timeLayout        = "2006-01-02T15:04:05.000Z"
)

type message struct {
	XMLName   xml.Name `xml:"MSG_IVEF"`
	Namespace string   `xml:"xmlns,attr"`
	Header    struct {
		ID      string `xml:"MsgRefId,attr"`
		Version string `xml:",attr"`
	}
	Body body
}

// body has one of its fields.
type body struct {
	LoginRequest           *loginRequest
	LoginResponse          *response
	Logout                 *struct{}
	ObjectDatas            *struct{ ObjectData object }
	Ping                   *struct{}
	Pong                   *pong
	ServerStatus           *serverStatus
	ServiceRequest         *serviceRequest
	ServiceRequestResponse *response
}

type loginRequest struct {
	Encryption int    `xml:",attr"`
	Name       string `xml:",attr"`
	Password   string `xml:",attr"`
}

type response struct {
	Reason     string `xml:",attr,omitempty"`
	ResponseOn string `xml:",attr"`
	Result     int    `xml:",attr"`
}

type pong struct {
	ResponseOn string `xml:",attr"`
	SourceID   int    `xml:"SourceId,attr"`
	TimeStamp  string `xml:",attr"`
}

type serverStatus struct {
	Details string `xml:",attr,omitempty"`
	Status  bool   `xml:",attr"`
}

type serviceRequest struct {
	Transmission struct {
		Type   int     `xml:",attr"`
		Period float64 `xml:",attr"`
	}
}

func appendMessage(b []byte, content body) []byte {
	m := message{Namespace: namespace, Body: content}
	m.Header.ID, m.Header.Version = uuid.NewString(), version
	text, _ := xml.Marshal(&m) // each of its types has a form
	return append(append(b, text...), '\n')
}

func timeText(ms int64) string { return time.UnixMilli(ms).UTC().Format(timeLayout) }

var (
	frameEnd     = regexp.MustCompile(`</(?:[\w.-]+:)?(?:ObjectData|MSG_IVEF)\s*>`)
	objectStart  = regexp.MustCompile(`<(?:[\w.-]+:)?ObjectData[\s>]`)
	messageStart = regexp.MustCompile(`<(?:[\w.-]+:)?MSG_IVEF[\s>]`)
)

// ScanFrames cuts a stream after each object and each message. So a whole picture in one message takes no more memory than one
// track, and damage spoils only the object that it is in.
func ScanFrames(data []byte, atEOF bool) (advance int, frame []byte, err error) {
	data = data[:min(len(data), LongestFrameBytes)]
	if end := frameEnd.FindIndex(data); end != nil {
		return end[1], data[:end[1]], nil
	}
	if len(data) == LongestFrameBytes || atEOF && len(bytes.TrimSpace(data)) > 0 {
		return len(data), data, nil
	}
	return 0, nil, nil
}

// decodeFrom reads the element that a pattern begins, if a frame has one.
func decodeFrom(start *regexp.Regexp, frame []byte, into any) (found bool, err error) {
	at := start.FindIndex(frame)
	if at == nil {
		return false, nil
	}
	// A name in another encoding, or with a bare ampersand, must not cost its vessel.
	decoder := xml.NewDecoder(bytes.NewReader(bytes.ToValidUTF8(frame[at[0]:], []byte("?"))))
	decoder.Strict = false
	if err := decoder.Decode(into); err != nil {
		return true, fmt.Errorf("it is not sound IVEF: %w", err)
	}
	return true, nil
}

// readMessage returns an empty one for a frame that is an object, or the end of a message of objects.
func readMessage(frame []byte) (m message, err error) {
	if !objectStart.Match(frame) {
		_, err = decodeFrom(messageStart, frame, &m)
	}
	return m, err
}
