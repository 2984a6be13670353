# Each target first installs what it needs and doesn't find.

JOBS ?= $(shell nproc)
SANITIZERS ?= address,undefined thread
FUZZ_S ?= 30
FUZZERS := $(basename $(notdir $(wildcard tests/fuzz/*_fuzzer.cc)))
PYTHON := .venv/bin/python
TORCH_PYTHON := .venv/torch/bin/python
CXX_FILES = $(shell find include src lab tests bench python -name '*.cc' -o -name '*.h')

.PHONY: build test demo lint format sanitize fuzz packages with-python

# Leaves build/bin/headwater and .venv/bin/headwater-lab.
build: packages .venv/bin/headwater-lab
	cmake -S . -B build -G Ninja
	cmake --build build -j $(JOBS)

demo: build
	.venv/bin/headwater-lab demo

test: with-python .venv/torch-installed
	ctest --test-dir build -j $(JOBS) --output-on-failure
	$(PYTHON) -m pytest tests --ignore tests/python/pytorch
	$(TORCH_PYTHON) -m pytest tests/python/pytorch

lint: with-python .venv/torch-installed
	@echo clang-format; clang-format --dry-run --Werror $(CXX_FILES)
	$(PYTHON) -m ruff format --check
	$(PYTHON) -m ruff check
	$(PYTHON) -m mypy --python-executable $(TORCH_PYTHON) lab python
	@echo clang-tidy; printf '%s\n' $(filter %.cc,$(CXX_FILES)) \
	  | xargs -P $(JOBS) -n 1 clang-tidy -p build --quiet --extra-arg=-fno-caret-diagnostics

format: .venv/tools-installed
	@clang-format -i $(CXX_FILES)
	$(PYTHON) -m ruff check --select I --fix
	$(PYTHON) -m ruff format

# The C++ tests, once for each word of SANITIZERS.
sanitize: packages
	set -e; for kind in $(SANITIZERS); do \
	  folder=build-$${kind%%,*}; \
	  cmake -S . -B $$folder -G Ninja -DHEADWATER_SANITIZE=$$kind; \
	  cmake --build $$folder -j $(JOBS); \
	  ctest --test-dir $$folder -j $(JOBS) --output-on-failure; \
	done

# Each fuzzer for FUZZ_S seconds. What they find stays in build-fuzz/.
fuzz: packages
	CXX=clang++ cmake -S . -B build-fuzz -G Ninja -DHEADWATER_SANITIZE=address,undefined,fuzzer-no-link
	cmake --build build-fuzz -j $(JOBS) --target $(FUZZERS)
	set -e; cd build-fuzz; for name in $(FUZZERS); do \
	  mkdir -p corpus/$$name; \
	  bin/$$name corpus/$$name -max_total_time=$(FUZZ_S) -verbosity=0 -print_final_stats=1; \
	done

packages:
	@.ci/install-packages

with-python: packages .venv/tools-installed
	cmake -S . -B build -G Ninja -DHEADWATER_PYTHON=ON -DPython_EXECUTABLE="$(CURDIR)/$(PYTHON)"
	cmake --build build -j $(JOBS)

# Points at the sources. Installing the wheel would compile the C++ a second time.
.venv/bin/headwater-lab: | packages
	/usr/bin/python3 -m venv .venv
	printf '%s\n' "$(CURDIR)/lab" "$(CURDIR)/python" \
	  > "$$($(PYTHON) -c 'import site; print(site.getsitepackages()[0])')/headwater.pth"
	printf '%s\n' '#!/bin/sh' 'exec "$(CURDIR)/$(PYTHON)" -m headwater_lab "$$@"' > $@
	chmod +x $@

.venv/tools-installed: .ci/requirements.txt | .venv/bin/headwater-lab
	$(PYTHON) -m pip install --quiet --disable-pip-version-check -r $<
	touch $@

.venv/torch-installed: .ci/install-torch | .venv/bin/headwater-lab
	$< $(PYTHON) "$(CURDIR)/.venv/torch"
	touch $@
