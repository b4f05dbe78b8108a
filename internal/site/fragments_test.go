package site

import (
	"bytes"
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"
)

// A sender's 16-bit packet ids come round within minutes, and ASTERIX has no checksum to show a wrong join.
func TestACapturesStrayFragmentDoesNotCompleteALaterDatagram(t *testing.T) {
	block := []byte{48, 0, 16, 1, 1, 1, 1, 1, 2, 2, 2, 2, 2, 2, 2, 2}
	datagram := slices.Concat([]byte{0x21, 0x98, 0x21, 0x98, 0, 24, 0, 0}, block)
	var file bytes.Buffer
	w := pcapgo.NewWriter(&file)
	if err := w.WriteFileHeader(1500, layers.LinkTypeRaw); err != nil {
		t.Fatal(err)
	}
	capture := func(second int64, flags layers.IPv4Flag, offset uint16, part []byte) {
		header := &layers.IPv4{
			Version: 4, Id: 7, Flags: flags, FragOffset: offset / 8, Protocol: layers.IPProtocolUDP, SrcIP: net.IP{192, 0, 2, 1}, DstIP: net.IP{192, 0, 2, 2},
		}
		packet := gopacket.NewSerializeBuffer()
		if err := gopacket.SerializeLayers(packet, gopacket.SerializeOptions{FixLengths: true}, header, gopacket.Payload(part)); err != nil {
			t.Fatal(err)
		}
		size := len(packet.Bytes())
		if err := w.WritePacket(gopacket.CaptureInfo{Timestamp: time.Unix(second, 0), CaptureLength: size, Length: size}, packet.Bytes()); err != nil {
			t.Fatal(err)
		}
	}
	capture(1, 0, 16, bytes.Repeat([]byte{9}, 8))
	capture(600, layers.IPv4MoreFragments, 0, datagram[:16])
	capture(600, 0, 16, datagram[16:])
	var got []byte
	err := agentOf(readASTERIX()).readRecording(t.Context(), io.NopCloser(&file), func(frame []byte, _ int64) { got = append(got, frame...) })
	if err != nil || !bytes.Equal(got, block) {
		t.Errorf("it gives %v and %v, want %v", got, err, block)
	}
}
