package ais

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"coastpic/internal/formats/nmea"
)

// AIS itself tells only the second of the minute. Most networks add the time of reception to the line, and Gatehouse's send it before.

func isGatehouseTime(s *nmea.Sentence) bool {
	return s.Talker == "P" && s.Type == "GHP" && s.Field(0) == "1"
}

// gatehouseMs reads $PGHP,1,year,month,day,hour,minute,second,millisecond, which goes before a message.
func gatehouseMs(s *nmea.Sentence) (int64, error) {
	const timeFields = 7
	if len(s.Fields) > timeFields {
		clock, err := time.Parse("2006,1,2,15,4,5", strings.Join(s.Fields[1:timeFields], ","))
		ms, msErr := strconv.ParseUint(s.Fields[timeFields], 10, 10)
		if err == nil && msErr == nil && clock.Unix() > 0 {
			return clock.UnixMilli() + int64(ms), nil
		}
	}
	return 0, fmt.Errorf("the fields %q are not a time", s.Fields)
}
