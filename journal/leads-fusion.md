# Leads on the fusion and the borders

An independent test at 137ba65c compared about 240 small scenes with 18c5b366, through `fuse`. It did not try divisions, corners of three sectors, loops, tight fleets or cut links. Each of these was seen on one seed.

- A radar that slips off its only vessel gives a dark double in 99% of finals. It was 2%. This is [T-246](bugs/T-246-slipping-radar-gives-a-double.md).
- Three boats that leave three ships together are outside `bound_m` for 40% of the time. It was 100%.
- At a border, finals showed a returning boat 12 s later than revision 0 did.

At 4cc9a410:

- A vessel that crosses unseen for 100 to 170 s is shown twice for up to 13 s, with `border`. 18c5b366 did not show it for that time.
- A dark boat at a lost ferry's reckoned place becomes that ferry after 178 s, and `/v1/lost` is empty. The guide says that it stays listed, with `returned_as`.
