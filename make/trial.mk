.PHONY: scoreboard trial sweep check-peers bench-peers echo-plot

# Seeds from 8001 are for acceptance alone. Tune on others.
TRIAL_SEEDS ?= 8001,8002,8003,8004,8005
TRIAL_WRONG_SEEDS ?= $(shell seq -s , 8001 8032)
TRIAL_HONEST ?= echo bay strait coast antimeridian foreign-dense foreign-few foreign-motion foreign-trackers foreign-vague \
	patchy strait+labels+makes bay+labels+makes+long bay+traffic harbour harbour+long few few+hulls few+hulls+dark small+hulls+dark lively-late
TRIAL_HOSTILE ?= attack-all attack-pair bay+makes+dark+pull small+veto hull-spoofers patchy-jumps patchy-drifts patchy-spoofers \
	slow-area-spoof slow-area-spoof-relayed
TRIAL_WRONG ?= $(basename $(notdir $(wildcard $(addprefix scenarios/,wrong-* loop-* few-* lone-*)))) \
	patchy-loops patchy-frozen patchy-understated patchy+mixed wrong-all+dark bay+mixed quiet-buoy quiet-drift
TRIAL_REAL ?= $(if $(COASTPIC_RECORDINGS),solent recorded)

# To compare with another build: score it into a folder of its own, then name that folder as the baseline.
TRIAL_DIR ?= out/trial
TRIAL_PROGRAM ?=
TRIAL_BASELINE ?=

TRIAL_RUNS = $(foreach name,$(TRIAL_HONEST) $(TRIAL_HOSTILE) $(TRIAL_WRONG) $(TRIAL_REAL),$(TRIAL_DIR)/$(name).jsonl)
TRIAL_SCORE = --scenario $* --brief
TRIAL_RUN_SEEDS = $(if $(filter $*,$(TRIAL_WRONG)),$(TRIAL_WRONG_SEEDS),$(TRIAL_SEEDS))
$(TRIAL_DIR)/solent.jsonl: TRIAL_SCORE += --ais "$(COASTPIC_RECORDINGS)/solent/SolentAIS_20160112_130211.csv"
$(TRIAL_DIR)/recorded.jsonl: TRIAL_SCORE = recorded

# Seeds from 900001 are for acceptance alone. SWEEP takes any flags of `coastpic score sweep`, such as --quick.
SWEEP_FROM ?= 900001
SWEEP ?=

# SCOREBOARD takes any flags of `coastpic score board`, such as --rows 1,5 or --renew or --fresh.
SCOREBOARD ?=

PEERS := .tools/stonesoup

scoreboard: build ## Hold the error rates on fixed seeds to the committed baseline
	bin/coastpic score board $(SCOREBOARD)

trial: $(TRIAL_RUNS) ## Hold every scenario to its promises on the acceptance seeds, and print the worst seed of each
	@cat $^ > $(TRIAL_DIR)/scores.json
	@$(if $(COASTPIC_RECORDINGS),,echo "The real recordings were not scored: set COASTPIC_RECORDINGS to their folder.")
	@bin/coastpic score table --check $(TRIAL_DIR)/scores.json $(if $(TRIAL_BASELINE),$(TRIAL_BASELINE)/scores.json)

$(TRIAL_DIR)/%.jsonl: build
	@mkdir -p $(@D)
	bin/coastpic score $(TRIAL_SCORE) --seeds $(TRIAL_RUN_SEEDS) $(if $(TRIAL_PROGRAM),--program "$(TRIAL_PROGRAM)") --json > $@

sweep: build ## Hold random coasts, pooled by kind, to the limits on overconfidence, width and missed vessels
	@mkdir -p $(TRIAL_DIR)
	bin/coastpic score sweep --check --from $(SWEEP_FROM) --out $(TRIAL_DIR)/sweep.json $(SWEEP) \
		$(if $(TRIAL_PROGRAM),--program "$(TRIAL_PROGRAM)") $(if $(TRIAL_BASELINE),--baseline $(TRIAL_BASELINE)/sweep.json)
	$(if $(COASTPIC_RECORDINGS),bin/coastpic score recorded autoferry --check $(if $(TRIAL_PROGRAM),--program "$(TRIAL_PROGRAM)"), \
		@echo "The real radar was not scored: set COASTPIC_RECORDINGS to its folder.")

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
