# E-13 A feed sent old positions as live

**How it showed.** A plotter that read a little too slowly was sent positions 25 s old. The map layer served a picture of 6.3 s.

**Cause.** Seconds waited in the kernel, where they cannot be skipped. A picture's age was looked at only every 1.5 s.

**Fix.** The next second is chosen only when the last has left the socket. A scene is made again at the moment that one of its pictures
expires.

**Cost.** A reader is dropped if one second takes it over 4 s. That was 10 s, by when the positions were stale.

**Test.** `TestAReaderThatIsALittleSlowIsSentNothingStale` and `TestTheMapLayerServesNoPictureThatIsOverFiveSecondsOld`.

**Attacked.** Readers took 30 to 99% of 1 to 200 kB a second. The oldest position that any read was 6 s old, with the time in its own buffer.
