# Journal

One entry for each decision that mattered: the problem, the options with their numbers, and what we guessed wrong.
An entry's figures are those of its day and its commit. For how things work now, see [the guides](../README.md#guides).
Words are in [the glossary](../docs/glossary.md).
[The first fixes after 0.9.0](fixes-after-0.9.0.md) says what those gained and cost. [The runs of CI](ci-runs.md) lists every failure, and [a quick `make test`](test-time.md) says what that leaves out. Independent tests left leads on [the core](leads-core.md), [the fusion](leads-fusion.md), [the clients](leads-clients.md) and [the tools](leads-tools.md).

### The first version

Up to commit 901194a, each **region** had its own log (on NATS JetStream) and its own tracker. Neighbours copied reports across their **seam**,
and **settled** their finals with each other, and a busy region was **split**. All that is gone: see [sectors](sectors.md), [raft](raft.md) and [tracker](tracker.md).
An entry whose figures are from that time says so at its top. Where it says "a region's log", today's word is "a sector's".

## Fusion

| entry | the question |
| --- | --- |
| [accuracy](accuracy.md) | Which limits does the second version meet, beside the first? |
| [tracker](tracker.md) | Why was the tracker rebuilt, how do its two memories agree on ids, and what does it reach? |
| [packages](packages.md) | How were the tracker and the alerts split into their stages, with the same bytes? |
| [the price of doubt](price-of-doubt.md) | Which rules against liars cost honest traffic, and could that be had back? |
| [turns and crowds](turns-and-crowds.md) | What doubles a vessel or changes its id, on sites that are not our own? |
| [existence](existence.md) | Which tracks are real, and what does a site's silence say? |
| [newcomers](newcomers.md) | How likely may a young track say that it is, when its site is sure of its clutter? |
| [two clocks](two-clocks.md) | Is a track still measured, if a sunk vessel and a live one give the same reports? |
| [never hidden](never-hidden.md) | What is shown, if a double, a lie and a second vessel give the same reports? |
| [close neighbours](close-neighbours.md) | What hides or doubles a vessel beside another, and which limits of the trial does that miss? |
| [averaging](averaging.md) | Any weights are honest, so which mean is the most accurate, and what ellipse goes with it? |
| [speed-state](speed-state.md) | Where does the tracker's garbage come from, and why is its state not in place? |
| [speed-core](speed-core.md) | What does each stage of the core cost on the coast, and why is that not a third less? |
| [sleep](sleep.md) | What does an ocean of slow broadcasts cost? |
| [moving sensors](moving-sensors.md) | How does a patrol boat's radar enter the picture, when its own place and heading are in doubt? |
| [bearings](bearings.md) | What can a direction finder's line say of a caller, without a guess? |
| [late fixes](late-fixes.md) | Where is a vessel an hour after its fix, and what do 200,000 such vessels cost? |
| [rest](rest.md) | Which vessels can the rules pass over, and what does the whole coast cost then? |
| [rounds](rounds.md) | Why is a vessel awake, why do hulls not rest, and what makes the rules cheaper for those that cannot? |
| [hulls, the ocean and the crowd](speed-hulls.md) | What is left to gain on the three worst loads, and why do harbours stay awake? |
| [a review of rest](rest-review.md) | What came late or wrong with rest, and can averaging be overconfident? |
| [drawing](drawing.md) | Which sources can a track do without, and what else makes drawing cheaper? |
| [association](association.md) | Which sites' tracks are one vessel, when labels cannot be trusted? |
| [hulls](hulls.md) | Where is a ship's centre, when it describes itself wrongly and radars split it? |
| [audit](audit.md) | How is a wrong site found, with no truth to check it against? |
| [slip](slip.md) | How is a site found out by its own past, when it has no witness? |
| [random-coasts](random-coasts.md) | Is the picture honest on coasts that nothing was tuned on? |
| [acceptance-table](acceptance-table.md) | Do the scenarios that showed the tracker's bugs meet their limits now? |
| [false-broadcasts](false-broadcasts.md) | How is a spoofed position told from an honest vessel that radars miss? |
| [bound](bound.md) | What do the ellipse, the extent and the bound each say, and which margins could go? |
| [both-readings](both-readings.md) | What must the bound hold where two truths give the same reports? |
| [random-rings](random-rings.md) | Which multiplying loops were still overconfident, and what did catching them cost? |
| [circulation](circulation.md) | What gives away a loop whose gain seems whole? |
| [headline-loops](headline-loops.md) | Why did honest radars that keep an acceleration pass for loops? |
| [heap-room](heap-room.md) | How much room does the collector get, and what pins the heap? |
| [honest-relays](honest-relays.md) | How is an honest relay told from a loop that multiplies? |
| [false-witnesses](false-witnesses.md) | When are two sources only one witness? |
| [fleets](fleets.md) | Why did the audit move and melt a fleet? |
| [accusations](accusations.md) | When is a site called suspect? |
| [parts](parts.md) | Which vessels were hidden among hulls, and when is a piece listed? |
| [merges](merges.md) | How does undo give two merged vessels their ids back? |
| [identity-register](identity-register.md) | Who says which vessel an id means? |
| [guessed identity](guessed-identity.md) | What is said when two dark boats may have changed places, or an undone merge may be joined again? |
| [telling what was lost](telling-what-was-lost.md) | How does a sector know where its neighbour last had a vessel? |
| [answering the past](answering-the-past.md) | Why did replays change, and what do feeds say of blind water? |
| [the same bytes](speed-same-bytes.md) | What could be taken off the core and the node without changing a picture? |
| [scans and pictures](speed-scans.md) | In what form does a report wait, and what does it cost to publish a picture? |
| [reacquired](reacquired.md) | What can be said of an id that crossed a gap? |
| [versions](versions.md) | How can a final have the same bytes under any order of arrival, on any processor? |
| [node-stages](node-stages.md) | What does each stage of a node cost, beside its floor? |
| [offline](offline.md) | Which of a recording's seconds are written, so that delays change no final? |
| [measured rules](measured-rules.md) | What do rules for slow, fast and seldom heard vessels cost the watch? |
| [remote vessels as state](remote-vessels-as-state.md) | How are remote vessels made one mechanism with live ones? |
| [stale reserve](stale-reserve.md) | For how long may live steps rest on one final? |

## The cluster

| entry | the question |
| --- | --- |
| [sectors](sectors.md) | Why does a coast have one log and one fusion, and what fixes the steps of its two memories? |
| [unclaimed vessels](unclaimed-vessels.md) | A neighbour holds the title of a vessel, and does not show it. Who does, and under which id? |
| [duties](duties.md) | Two sectors have one id on different vessels. Who shows which? |
| [merges that travel](merges-that-travel.md) | A merge is undone far from where it was made. How does that sector know the two vessels? |
| [borders](borders.md) | Two sectors see one vessel, and cannot wait for each other. Which shows it, and how does a running sector divide? |
| [transport](transport.md) | Why did NATS go, how does a link stand loss without BBR, and what does a node's traffic cost? |
| [two-centres](two-centres.md) | How do two centres outlast the loss of either, with a witness or without? |
| [raft](raft.md) | Why did the log leave JetStream, what keeps Raft safe on bad disks, and what did its simulation find? |
| [crossing](crossing.md) | What of an existing cluster reaches the new version, and how? |
| [log-clock](log-clock.md) | Where do stamps come from, if one wrong clock must not make every report late? |
| [replicas](replicas.md) | When may a replica answer, and what if it dissents or its rules change? |
| [scheduler](scheduler.md) | What goes first when a node has too little processor time, and who draws a revision? |
| [catching-up](catching-up.md) | How does a replica with no cores to spare reach the present after an outage? |
| [recorder](recorder.md) | Must every replica compute, and who decides when two differ? When should a node collect its garbage? |
| [speed-steady](speed-steady.md) | Where do a node's cores go under the hard load, and which work could be left out? |
| [overload](overload.md) | Why did the cluster not come back after a few seconds of overload, and how is a client slowed that never pauses? |
| [hostile-bodies](hostile-bodies.md) | How did 7 kB take a node to gigabytes, and what may one site cost a gateway? |
| [dividing-in-place](dividing-in-place.md) | How does a sector divide when it is already overloaded, and where? |
| [many-consoles](many-consoles.md) | What happens to the 1,201st console on one token? |
| [limits](limits.md) | What may one site send, how is it shut out, and what is the worst that it can still do? |
| [handover](handover.md) | How does a sector get past a step that panics, and what does it keep when its rules change? |
| [one-snapshot](one-snapshot.md) | What replaced the handover, and who finishes the old rules' records? |
| [waiting-for-mail](waiting-for-mail.md) | How long does a final wait for its neighbours? |
| [present-first](present-first.md) | How do live pictures overtake late finals, and what gives way when cores are short? |
| [catalogue](catalogue.md) | What replaced history's gossip, and who encodes it? |
| [object-store](object-store.md) | Where does old history go, if not on every disk? |
| [reach-review](reach-review.md) | What did a second reading of the store, thin links, late fixes and zones find? |
| [directory](directory.md) | Where are the facts about the whole coast kept? |
| [far-sectors](far-sectors.md) | Whose mail need a sector not wait for? |
| [saying-what-is-missing](saying-what-is-missing.md) | Where did trails, `admit` and `divide` claim too much? |
| [unproven-times](unproven-times.md) | What does a cluster say when it cannot prove that it has lost nothing? |
| [first-list-review](first-list-review.md) | Were the restated tests as strict as the old, and what did real nodes still lose unsaid? |
| [strict-input](strict-input.md) | How is unknown input refused, while stored files and old decoders still work? |
| [client-patience](client-patience.md) | How long should a client wait for a silent node? |
| [pictures-to-consoles](pictures-to-consoles.md) | How does a picture reach 400 consoles, and never go back? |
| [console-differences](console-differences.md) | How does the whole coast fit a thin link? |
| [codecs](codecs.md) | How are 120,000 reports a second read cheaply, even as JSON? |
| [credentials](credentials.md) | How does a token, or a node's key, stay revoked on a node that was down, and after a restore? |
| [logbook](logbook.md) | Where is it kept who did what, and why can a flood not erase it? |
| [installing](installing.md) | What is in a release, and what of it has been run? |
| [sign-in](sign-in.md) | How does a person's sign-in outlive its node, when do tokens expire, and what stops idle strangers from shutting everyone out? |
| [where-the-time-goes](where-the-time-goes.md) | How far is each load from the hardware's limit, and which phase and machine are to blame? |
| [scale](scale.md) | Do ten coasts fit on 20 small machines, and how is a run of that size checked? |
| [cost-of-sectors](cost-of-sectors.md) | What do more sectors add to the cost of a report? |
| [site-processes](site-processes.md) | How do a thousand sites run as processes, each on its own bad link? |
| [even-sectors](even-sectors.md) | How does a new coast get sectors with even work, before any report? |
| [planner](planner.md) | When does a sector move by itself, and by what measure? |
| [growth](growth.md) | Who moves logs between nodes, and how does their history follow? |
| [judges](judges.md) | How do verdicts go on while a replica computes nothing? |
| [barren leaders](barren-leaders.md) | When must a leader resign, though its beats are heard? |
| [snapshot digests](snapshot-digests.md) | How is an error outvoted that no picture shows? |
| [lasting links](lasting-links.md) | Which ids must a scope hide, long after their vessel has gone? |

## History

| entry | the question |
| --- | --- |
| [history-budget](history-budget.md) | What do checkpoints and files cost, and which are kept? |
| [reading-the-past](reading-the-past.md) | How do evidence and searches do without fusing again? |
| [history-encoding](history-encoding.md) | How does a report fit in thirty bytes without losing a bit? |
| [history-replay](history-replay.md) | Should old pictures be kept, or recomputed? |
| [history-tracks](history-tracks.md) | How do old pictures outlive their rules, and where does a trail come from? |
| [history-writer](history-writer.md) | What does Parquet cost, who encodes it, and how is a box found in it? |
| [refilling-history](refilling-history.md) | How soon does an emptied disk have its history again? |
| [restart](restart.md) | How does a replica know two minutes of repeats, without replaying two minutes? |
| [full disks](full-disks.md) | How does a full disk free itself? |

## Sensors and displays

| entry | the question |
| --- | --- |
| [console](console.md) | How are 12,000 vessels drawn without a graphics card, and how does a stale picture own up? |
| [alerts](alerts.md) | How are alerts, notes and zones the same on every node, with bounded memory and a long past? |
| [alert-thresholds](alert-thresholds.md) | What separates an emergency from a harbour's everyday work, and what does each quiet hour cost? |
| [console-watch](console-watch.md) | How do alerts and the authority's chart reach the page, and when may it say Live? |
| [making-scans](making-scans.md) | A sensor speaks of one target at a time. What goes in a scan? |
| [real-radars](real-radars.md) | How are single radars, serial servers, captures and tables read? |
| [sensor-models](sensor-models.md) | What is the uncertainty of a format that states none? |
| [field-inputs](field-inputs.md) | A ship states no speed, a feed may be late, or two radars share a port. What can the agent still say? |
| [first-list-review-inputs](first-list-review-inputs.md) | Could the new refusals of inputs hide a call, or let an old position pass for new? |
| [first-list-review-watch](first-list-review-watch.md) | Could the new rules for calls, identity and wakes still hide a call, or leave a note on the wrong boat? |
| [optional-fields](optional-fields.md) | A heading is 511, or a length is negative. Does the report still count? |
| [agent-outages](agent-outages.md) | How does a site lose nothing in an outage, and yet be live again at once? |
| [few-alerts](few-alerts.md) | Which alerts are worth reading? |
| [sinkings](sinkings.md) | Why did half of a harbour's sinkings raise no alert? |
| [standing-a-watch](standing-a-watch.md) | Where did the console mislead an operator? |
| [thin-links](thin-links.md) | How does a radar fit 64 or 19.2 kbit/s? |
| [long-links](long-links.md) | When does a client give up on a node over a slow link? |
| [old-positions](old-positions.md) | How did old positions pass for new, and calls for help go unheard? |
| [cancellations](cancellations.md) | Why does a cancellation cancel nothing, and how many alerts does that cost? |
| [statuses](statuses.md) | Whose word is "aground", and how does it travel with no position? |
| [marks](marks.md) | How do classes, lists and manual tracks get into finals? |
| [scoped tokens](scoped-tokens.md) | How is a guest kept from a hidden vessel, by every route? |
| [passages](passages.md) | Who passed here, and what does a long search cost? |
| [webhook](webhook.md) | How does an alert reach a pager at least once, and soon? |
| [ivef](ivef.md) | How do two coasts exchange named tracks, and neither hear its own echo? |
| [harbour-chart](harbour-chart.md) | How does a user get quays and buoys onto the console? |
| [feeds](feeds.md) | How is the picture rounded into other formats without looking surer than it is? |

## Evidence

| entry | the question |
| --- | --- |
| [simulated-trackers](simulated-trackers.md) | How are simulated sites made honest, without making them easy? |
| [simulated-ships](simulated-ships.md) | What did the simulator hide, and does the old tracker fail now that it shows it? |
| [multiplying-relays](multiplying-relays.md) | What does it take for a loop of relays to grow truly overconfident? |
| [scoring](scoring.md) | Which choices in a yardstick could flatter us? |
| [what-averages-hid](what-averages-hid.md) | The picture met our limits and was wrong on other data. What must a scorer count? |
| [fault-checking](fault-checking.md) | Do the promises hold while nodes fail under load, and would the checker notice if not? |
| [two-sided-trial](two-sided-trial.md) | How is a picture failed for being vague, as well as for being too sure? |
| [scoreboard](scoreboard.md) | How are error rates kept from growing, when no limit on one seed can hold them? |
| [cluster-simulation](cluster-simulation.md) | How does the whole cluster run in one process, and what did that find? |
| [promise-runs](promise-runs.md) | What did each run that checked the promises show? |
| [changed-tests](changed-tests.md) | Which changed tests are as strict as before, and what did the others hide? |
| [busy-machines](busy-machines.md) | Which tests passed only on a large, quiet machine, and was it the test or the system? |
| [newcomer](newcomer.md) | Can a stranger run it from the guides alone, and does it keep its contract when tested from outside? |
| [second-newcomer](second-newcomer.md) | Does the halved manual still work, and what do IVEF, patrols and bearings lose in plain use? |
| [manual](manual.md) | How do the guides lose half their words, and no fact? |
| [changes](changes.md), [promise-list](promise-list.md) | What has changed for users, in full? What does each guide promise, and what checks that? |
| [bugs/](bugs) | One file for each bug found since bd2a8d3: how it showed, its cause, its fix and its test |
| [bug-causes](bug-causes.md) | What caused them, and which rule ended each kind? |
| [cost-of-fixes](cost-of-fixes.md) | What did those fixes cost, and which formats did they change? |
| [bugs-found](bugs-found.md) | Which bugs could have lost data or given a wrong answer, and what guards against each now? |

## Results and speed of the first version

| entry | the question |
| --- | --- |
| [results](results.md) | Which limits of accuracy and speed were met, and which were not? |
| [baseline](baseline.md) | What did the first run of the full coast cost? |
| [speed-stalls](speed-stalls.md) | Why did acknowledgements stall while cores stood idle? |
| [speed-memory](speed-memory.md) | Where did 3.9 GiB a node go? |
| [speed-offline](speed-offline.md) | Why did more threads make each dearer, and what did `fuse` do that it need not? |
| [speed-lean](speed-lean.md) | Where does a whole machine's time go, and which work need not be done? |
| [speed-alerts](speed-alerts.md) | How does the watch use all the cores, and spare quiet ships? |
| [speed-results](speed-results.md) | What did one coast cost in the end, and which limits did it miss? |

## Superseded

These mechanisms are gone. Each entry names the last commit that had its own.

| entry | the question |
| --- | --- |
| [fault-checking](superseded/fault-checking.md) | What broke when the first version was struck, where was the checker wrong, and which tests got looser? |
| [seams](superseded/seams.md) | Why did one id show in two regions, and how is one identity kept from being accepted in two? |
| [settlement](superseded/settlement.md) | Two logs cannot be written together. How can two regions' finals still never show one vessel, and be on time? |
| [courses](superseded/courses.md) | How do two regions agree on who shows a vessel in revision 0, when they do not even agree on its name? |
| [hot-regions](superseded/hot-regions.md) | How does a cluster keep one strait from deciding its delays, with no operator? |
| [live-split](superseded/live-split.md) | How is a hot region cut in two while sites report, with vessels keeping their ids? |
| [revisions](superseded/revisions.md) | Why did revisions miss their 2 s, even on idle machines? |
| [speed-who-computes](superseded/speed-who-computes.md) | Should every replica compute revision 0, and every revision? |
| [short-of-cores](superseded/short-of-cores.md) | What gives way when a node has too little processor time, and what keeps its memory bounded? |
| [speed-revisions](superseded/speed-revisions.md) | Can the revisions of late reports share their work? |
| [speed-bursts](superseded/speed-bursts.md) | What makes revisions and JSON dear, and why do acknowledgements wait behind them? |
| [old-disks](superseded/old-disks.md) | JetStream can lose acknowledged records when a disk is empty, old or damaged. What stopped it? |
| [empty-logs](superseded/empty-logs.md) | A replica of JetStream's is empty, because its log is new or has moved. When may its vote count? |
| [log-failover](superseded/log-failover.md) | How long did JetStream stand still when a node was killed, frozen, cut off or had a slow disk? |
| [log-cost](superseded/log-cost.md) | What did JetStream cost in processor time, delay and memory, and what was worth cutting? |
| [association](superseded/association.md) | How were tracks grouped, and clutter held back, while labels were trusted? |
| [budget](superseded/budget.md) | What accuracy did a sixth more area buy? |
| [weights](superseded/weights.md) | How far from the least area did the first tracker's weights go? |
| [speed-fusion](superseded/speed-fusion.md) | Why was the fusion slow, when no function stood out? |
| [one-memory](superseded/one-memory.md) | Why was every open picture one step from the last final, and who first showed a vessel on a seam? |
| [offline-regions](superseded/offline-regions.md) | How did a recording's regions use every core, and still give one result? |
| [accuracy-at-14851ed](superseded/accuracy-at-14851ed.md) | What did the rebuilt tracker reach at its first trial? |
