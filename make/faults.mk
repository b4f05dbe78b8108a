.PHONY: faults faults-repeats

faults: build ## Strike six small clusters with 240 faults, and check the promises (FAULTS_FLAGS="--seed 7")
	bin/coastpic faults --dir out/faults $(FAULTS_FLAGS)
	go test -count 10 -run HoweverEarly ./internal/cluster/log

faults-repeats: ## Restart nodes late in a run, and check that they still know repeats (five minutes)
	go test -count 1 -run LateRestart ./internal/trial/live -long
