.PHONY: simulate-faults simulate-old-bugs faults faults-five faults-sectors faults-repeats outages outages-ten

SIMULATED_SEED ?= 1
SIMULATED_RUNS ?= 2000

simulate-faults: ## Strike SIMULATED_RUNS simulated clusters with 20 faults each (about 15 s of a core for each)
	@mkdir -p out/simulated
	go test -count 1 -timeout 0 -run Drawn ./internal/trial/bubble -args -seed $(SIMULATED_SEED) -runs $(SIMULATED_RUNS) -traces $(CURDIR)/out/simulated

simulate-old-bugs: ## Put five old bugs back, and see the simulation catch each
	go test -count 1 -timeout 0 -v -run OldBugs ./internal/trial/bubble -args -old-bugs

faults: build ## Strike six small clusters with 240 faults, and check the promises (FAULTS_FLAGS="--seed 7")
	bin/coastpic faults --dir out/faults $(FAULTS_FLAGS)
	go test -count 10 -run HoweverEarly ./internal/cluster/log

faults-five: build ## Strike clusters of five nodes: with three replicas that move, and with five replicas
	bin/coastpic faults --dir out/faults --clusters 3 --nodes 5 $(FAULTS_FLAGS)
	bin/coastpic faults --dir out/faults --clusters 3 --nodes 5 --replicas 5 $(FAULTS_FLAGS)

faults-sectors: build ## Strike three sectors on nine nodes, take whole sectors away, and divide some (twenty minutes)
	bin/coastpic faults --dir out/faults --scenario borders --clusters 1 --nodes 9 $(FAULTS_FLAGS)
	bin/coastpic faults --dir out/faults --scenario borders --clusters 1 --nodes 9 --sectors --faults 6 $(FAULTS_FLAGS)
	bin/coastpic faults --dir out/faults --scenario borders --clusters 1 --nodes 5 --divide --faults 7 $(FAULTS_FLAGS)

faults-repeats: ## Restart nodes late in a run, and check that they still know repeats (five minutes)
	go test -count 1 -run LateRestart ./internal/trial/live -long

outages: build ## Take a busy cluster away twice, and see it come back under the sites' repeats (eight minutes, and 12 cores)
	@mkdir -p out && rm -rf out/outages out/outages-apart
	make/outages out/outages
	make/outages out/outages-apart --own-addresses

outages-ten: build ## Take a cluster under the hard load away ten times, for 4 to 8 s (seven minutes, and 18 cores)
	@mkdir -p out && rm -rf out/outages-ten
	CORES_PER_NODE=$${CORES_PER_NODE:-4} OUTAGES="25:6:n1,n2,n3 50:5:n2,n3 75:5:n1,n2 100:8:n1,n2 125:4:n1,n2,n3 150:7:n1,n2,n3 175:6:n1,n2 200:4:n1,n3 225:7:n1,n2,n3 250:6:n1,n2,n3" \
		make/outages out/outages-ten --hard
