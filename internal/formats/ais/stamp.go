package ais

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"coastpic/internal/formats/nmea"
)

// AIS itself tells only the second of the minute. Networks add the time of reception in three ways.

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

// stampMs reads the c of a tag block, or else the Unix time with which the US Coast Guard's format ends.
// It returns 0 if there is neither.
func stampMs(s *nmea.Sentence) (int64, error) {
	if text, tagged := s.Tags["c"]; tagged {
		if ms := unixMs(text); ms != 0 {
			return ms, nil
		}
		return 0, fmt.Errorf("the tag c:%s is not a Unix time", text)
	}
	return unixMs(s.Trailer[strings.LastIndexByte(s.Trailer, ',')+1:]), nil
}

// unixMs takes seconds or milliseconds, between the years 2001 and 2286.
func unixMs(text string) int64 {
	switch value, _ := strconv.ParseFloat(text, 64); {
	case value >= 1e9 && value < 1e10:
		return int64(value * 1000)
	case value >= 1e12 && value < 1e13:
		return int64(value)
	}
	return 0
}
