package site

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/netip"
	"time"

	"github.com/gopacket/gopacket"
	"github.com/gopacket/gopacket/ip4defrag"
	"github.com/gopacket/gopacket/layers"
	"github.com/gopacket/gopacket/pcapgo"
	"github.com/klauspost/compress/gzip"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"coastpic/internal/formats/fix"
)

// readRecording hands over each frame of a file. Only a packet capture says when they arrived.
func (a *agent) readRecording(ctx context.Context, file io.ReadCloser, deliver func(frame []byte, arrivedMs int64)) error {
	defer file.Close()
	defer context.AfterFunc(ctx, func() { file.Close() })()
	source := bufio.NewReader(file)
	if magic, _ := source.Peek(3); string(magic) == "\x1f\x8b\x08" { // a failure to read shows below
		unzipped, err := gzip.NewReader(source)
		if err != nil {
			return err
		}
		source = bufio.NewReader(unzipped)
	}
	var packets capture
	var err error
	switch magic, _ := source.Peek(4); string(magic) {
	case "\xd4\xc3\xb2\xa1", "\xa1\xb2\xc3\xd4", "\x4d\x3c\xb2\xa1", "\xa1\xb2\x3c\x4d":
		packets, err = pcapgo.NewReader(source)
	case "\n\r\r\n":
		packets, err = pcapgo.NewNgReader(source, pcapgo.NgReaderOptions{ErrorOnMismatchingLinkType: true})
	default:
		var stream io.Reader = source
		if a.Format.text {
			stream = transform.NewReader(source, unicode.BOMOverride(transform.Nop))
		}
		return a.cut(stream, func(frame []byte) { deliver(frame, fix.Untimed) })
	}
	if err == nil {
		err = a.readCapture(packets, deliver)
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) { // a capture often ends within a packet
		return nil
	}
	return fmt.Errorf("reading the packet capture: %w", err)
}

type capture interface {
	gopacket.PacketDataSource
	LinkType() layers.LinkType
}

// readCapture takes every UDP datagram for the sensor's. It returns the error that ended the packets.
func (a *agent) readCapture(packets capture, deliver func(frame []byte, arrivedMs int64)) error {
	const fragmentsWithin = 2 * time.Second // a sender uses its packets' ids again
	feed, fragments := datagrams{agent: a}, ip4defrag.NewIPv4Defragmenter()
	for source := gopacket.NewPacketSource(packets, packets.LinkType()); ; {
		packet, err := source.NextPacket()
		if err != nil {
			return err
		}
		network, arrivedMs := packet.NetworkLayer(), packet.Metadata().Timestamp.UnixMilli()
		if part, is := network.(*layers.IPv4); is {
			at := time.UnixMilli(arrivedMs)
			fragments.DiscardOlderThan(at.Add(-fragmentsWithin))
			if whole, _ := fragments.DefragIPv4WithTimestamp(part, at); whole != nil && whole != part { // a wrong fragment completes nothing
				packet = gopacket.NewPacket(whole.Payload, whole.NextLayerType(), gopacket.Default)
			}
		}
		if udp, is := packet.TransportLayer().(*layers.UDP); is && network != nil {
			host, _ := netip.AddrFromSlice(network.NetworkFlow().Src().Raw())
			feed.take(netip.AddrPortFrom(host, uint16(udp.SrcPort)), udp.Payload, arrivedMs, func(frame []byte) { deliver(frame, arrivedMs) })
		} else if packet.Layer(gopacket.LayerTypeFragment) == nil {
			a.tally.badFrames.note("a captured packet is passed over, since it is not UDP")
		}
	}
}
