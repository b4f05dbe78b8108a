# E-6 An agent heard other multicast groups than its own

**How it showed.** Two radars sent to two groups on one port, and each of two agents on one machine heard both.

**Cause.** Go binds a multicast socket to every address.

**Fix.** The agent binds to the group's address, so it hears neither other groups nor what is sent straight to the port.

**Cost.** An IPv6 group of one link must name the link.

**Test.** `TestAnAgentHearsOnlyItsOwnMulticastGroup`, now with datagrams straight to the port too.

**Attacked.** Two agents shared one group, two groups shared one Ethernet address, groups of IPv6 (of a site, and of one link) shared a port with one of IPv4, and datagrams went to the broadcast address. Each agent heard its own group alone.
