.PHONY: faults

faults: build ## Strike six small clusters with 240 faults, and check the promises (FAULTS_FLAGS="--seed 7")
	bin/coastpic faults --dir out/faults $(FAULTS_FLAGS)
	go test -count 10 -run HoweverEarly ./internal/cluster/log
