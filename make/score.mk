.PHONY: trial check-peers bench-peers echo-plot

# These seeds are for acceptance alone. Tune on others.
TRIAL_SEEDS ?= 4001,4002,4003,4004,4005
TRIAL_SCENARIOS ?= echo strait coast wrong-relay wrong-bearing wrong-range wrong-clock wrong-understated \
	wrong-frozen wrong-strait wrong-feed wrong-identity wrong-all wrong-all+dark
# The solent scenario replays an AIS CSV that is not in this repository.
SOLENT_CSV ?=

PEERS := .tools/stonesoup

trial: build ## Hold every scenario to the limits on five seeds, with reports in out/trial
	@mkdir -p out/trial
	@missed=; for scenario in $(TRIAL_SCENARIOS) $(if $(SOLENT_CSV),solent); do \
		bin/coastpic score --scenario $$scenario --seeds $(TRIAL_SEEDS) $$([ $$scenario = solent ] && echo --ais "$(SOLENT_CSV)") \
			--check --brief --html out/trial/$$scenario.html || missed="$$missed $$scenario"; \
	done; \
	$(if $(SOLENT_CSV),,echo "solent was not run: set SOLENT_CSV to an AIS CSV";) \
	[ -z "$$missed" ] && echo "every limit is met" || { echo "limits missed in:$$missed"; exit 1; }

echo-plot: build ## Draw docs/echo.svg again
	bin/coastpic score --scenario echo-chamber --brief --plot docs/echo.svg

check-peers: build $(PEERS)/ready ## Check the intersection and GOSPA against Stone Soup (needs Python 3)
	$(PEERS)/bin/pytest -q -p no:cacheprovider checks/stonesoup

bench-peers: build $(PEERS)/ready ## Time fuse and Stone Soup on the same reports
	$(PEERS)/bin/python checks/stonesoup/benchmark.py

$(PEERS)/ready: checks/stonesoup/requirements.txt
	python3 -m venv $(PEERS)
	$(PEERS)/bin/pip install --quiet -r $<
	touch $@
