# E-1004, C-1032 NMEA reckons a remote vessel back too far, and the console calls an unknown speed zero

**Found by** a real feed, and by use of the console.

**E-1004.** A TLL lay 60 km astern of its fix. The picture carries a remote vessel 40% of the way, and the writer reckoned it back all the way. TLL, `$PCPCU` and AIS now give it as the picture has it, with the picture's time. No sentence gives its age. Test: `TestARemoteVesselIsWrittenAsThePictureHasIt`.

**C-1032.** A fix with no speed showed "0.0 kn", and the filter for stopped vessels hid it. A frame does not say whether a velocity was stated. So a remote vessel with none shows "— kn" and is not hidden, unless its status says that it is anchored, moored or aground. One that did state zero, and no such status, is treated the same. Test: `remote-speed.spec.ts`.
