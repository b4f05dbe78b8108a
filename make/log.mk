.PHONY: storms

STORM_FAULTS ?= 1000000
STORM_SEED ?= 0

storms: ## Simulate the log's consensus under STORM_FAULTS faults, from STORM_SEED on
	go test ./internal/cluster/log/consensus -count=1 -timeout 0 -run Storms -v -args -faults $(STORM_FAULTS) -seed $(STORM_SEED)
