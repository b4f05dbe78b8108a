package api_test

import (
	"bytes"
	"crypto/sha256"
	"encoding"
	"encoding/hex"
	"encoding/json"
	"math"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/bufbuild/protocompile"
	"github.com/google/go-cmp/cmp"
	"github.com/google/go-cmp/cmp/cmpopts"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/dynamicpb"
	"pgregory.net/rapid"

	"coastpic/api"
)

type message[T any] interface {
	*T
	encoding.BinaryAppender
	encoding.BinaryUnmarshaler
	AppendJSON([]byte) []byte
}

func TestBothFormsAgreeWithTheOfficialLibrary(t *testing.T) {
	compiler := protocompile.Compiler{Resolver: &protocompile.SourceResolver{}}
	files, err := compiler.Compile(t.Context(), "coastpic.proto")
	if err != nil {
		t.Fatal(err)
	}
	schema := files[0].Messages()
	t.Run("Arrival", rapid.MakeCheck(agrees(schema.ByName("Arrival"), drawArrival)))
	t.Run("Picture", rapid.MakeCheck(agrees(schema.ByName("Picture"), drawPicture)))
	t.Run("Acknowledgement", rapid.MakeCheck(agrees(schema.ByName("Acknowledgement"), drawAcknowledgement)))
}

var flagList = regexp.MustCompile(`"flags":\[[^\]]*\]`)

// agrees has the official library read our JSON and write the binary form, which must be ours.
// So the names, the numbers and the bytes are all checked against coastpic.proto.
func agrees[T any, M message[T]](schema protoreflect.MessageDescriptor, draw func(*rapid.T) M) func(*rapid.T) {
	return func(t *rapid.T) {
		sent := draw(t)
		text := sent.AppendJSON(nil)
		official := dynamicpb.NewMessage(schema)
		if err := protojson.Unmarshal(flagList.ReplaceAllFunc(text, asEnumNames), official); err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		want, _ := proto.MarshalOptions{Deterministic: true}.Marshal(official)
		if got, _ := sent.AppendBinary([]byte("kept")); !bytes.Equal(got, append([]byte("kept"), want...)) {
			t.Fatalf("our bytes\n%x\nthe official library's\n%x", got[4:], want)
		}
		fromBinary, fromJSON := M(new(T)), M(new(T))
		checkRead(t, sent, fromBinary, fromBinary.UnmarshalBinary(want))
		checkRead(t, sent, fromJSON, json.Unmarshal(text, fromJSON))
	}
}

func asEnumNames(list []byte) []byte {
	names := bytes.ToUpper(bytes.TrimPrefix(list, []byte(`"flags":`)))
	return []byte(`"flags":` + strings.NewReplacer(`["`, `["FLAG_`, `,"`, `,"FLAG_`).Replace(string(names)))
}

func checkRead(t rapid.TB, sent, read any, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
	sameBits := cmp.Comparer(func(a, b float64) bool { return math.Float64bits(a) == math.Float64bits(b) })
	if diff := cmp.Diff(sent, read, cmpopts.EquateEmpty(), sameBits); diff != "" {
		t.Fatalf("-sent +read:\n%s", diff)
	}
}

func TestDigestIsOfTheBinaryFormWithoutIt(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		p := drawPicture(t)
		sealed, bare := p.Seal(), *p
		bare.Digest = ""
		content, _ := bare.AppendBinary(nil)
		if sum := sha256.Sum256(content); p.Digest != hex.EncodeToString(sum[:]) {
			t.Fatalf("the digest is %s, not %x", p.Digest, sum)
		}
		if whole, _ := p.AppendBinary(nil); !bytes.Equal(sealed, whole) {
			t.Fatal("the sealed bytes are not the picture's binary form")
		}
	})
}

func TestSourcesSurviveTheEndOfABlock(t *testing.T) {
	var sent, read api.Picture
	for _, count := range []int{200, 100, 700, 1} {
		track := api.Track{Sources: make([]api.Source, count)}
		for i := range track.Sources {
			track.Sources[i].TimeMs = int64(count + i)
		}
		sent.Tracks = append(sent.Tracks, track)
	}
	checkRead(t, &sent, &read, read.UnmarshalBinary(sent.Seal()))
	checkRead(t, &sent, &read, read.UnmarshalJSON(sent.AppendJSON(nil)))
}

func TestABadBinaryReportSpoilsOnlyItself(t *testing.T) {
	good, _ := (&api.Report{Label: "7"}).AppendBinary(nil)
	with := func(tail ...byte) []byte { return slices.Concat(good, tail) }
	for reason, bad := range map[string][]byte{
		`"cov" must have 10 numbers, not 0`:  good[:3],
		`"cov" must have 10 numbers, not 11`: with(6<<3|1, 0, 0, 0, 0, 0, 0, 0, 0),
		`field 2 is of the wrong type`:       with(2<<3, 1),
		`field 8 is of the wrong type`:       with(8<<3|2, 0),
		`"label" must be UTF-8`:              with(1<<3|2, 1, 0xff),
		`not Protocol Buffers`:               good[:20],
	} {
		var data []byte
		for _, report := range [][]byte{good, bad, with(12<<3, 1)} {
			data = protowire.AppendBytes(append(data, 3<<3|2), report)
		}
		var scan api.Scan
		checkOnlySecondIsMalformed(t, &scan, scan.UnmarshalBinary(data), reason)
	}
}

func TestAScanOfCountlessEmptyReportsIsRefused(t *testing.T) {
	var scan api.Scan
	if scan.UnmarshalBinary(bytes.Repeat([]byte{3<<3 | 2, 0}, api.MaxTracks+1)) == nil {
		t.Error("the binary form was read")
	}
	if scan.UnmarshalJSON([]byte(`{"site":"a","time_ms":1,"tracks":[`+strings.Repeat("{},", api.MaxTracks)+`{}]}`)) == nil {
		t.Error("the JSON form was read")
	}
}

func TestAnMMSIThatCannotBeTrueIsDroppedInEitherForm(t *testing.T) {
	good, _ := (&api.Report{Label: "7"}).AppendBinary(nil)
	for _, mmsi := range []uint64{1<<32 + 5, 1<<64 - 1} {
		var report api.Report
		if err := report.UnmarshalBinary(protowire.AppendVarint(slices.Concat(good, []byte{8 << 3}), mmsi)); err != nil || report.MMSI != 0 {
			t.Errorf("%d is read as %d: %v", mmsi, report.MMSI, err)
		}
	}
	for _, mmsi := range []string{"-1", "4294967296", "2.5"} {
		var scan api.Scan
		err := scan.UnmarshalJSON(scanAround(strings.Replace(reportText, "235000001", mmsi, 1)))
		if err != nil || scan.Tracks[1].MMSI != 0 || scan.Tracks[1].Malformed != "" {
			t.Errorf("%s is read as %+v: %v", mmsi, scan.Tracks, err)
		}
	}
}
