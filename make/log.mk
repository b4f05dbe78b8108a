.PHONY: storms operations

STORM_FAULTS ?= 1000000
STORM_SEED ?= 0

storms: ## Simulate the log's consensus under STORM_FAULTS faults, from STORM_SEED on
	go test ./internal/cluster/log/consensus -count=1 -timeout 0 -run Storms -v -args -faults $(STORM_FAULTS) -seed $(STORM_SEED)

OPERATIONS ?= 36
OPERATIONS_SEED ?= 1
OPERATIONS_REPLICAS ?= 3

operations: ## Strike real nodes with OPERATIONS administrator's operations and faults, in the order of OPERATIONS_SEED
	go test ./internal/trial/live -count=1 -timeout 0 -run ^TestOperations -v \
		-args -operations $(OPERATIONS) -operations-seed $(OPERATIONS_SEED) -operations-replicas $(OPERATIONS_REPLICAS)
