# Each target first installs what it needs and doesn't find.

JOBS ?= $(shell nproc)
PYTHON := .venv/bin/python

.PHONY: build test demo packages configure

# Leaves build/bin/headwater and .venv/bin/headwater-lab.
build: configure .venv/bin/headwater-lab
	cmake --build build -j $(JOBS)

test: build
	ctest --test-dir build -j $(JOBS) --output-on-failure
	$(PYTHON) -m pytest tests

demo: build
	.venv/bin/headwater-lab demo

packages:
	@.ci/install-packages

configure: packages
	cmake -S . -B build -G Ninja

# Points at the sources. Installing the wheel would compile the C++ a second time.
.venv/bin/headwater-lab: | packages
	/usr/bin/python3 -m venv --system-site-packages .venv
	printf '%s\n' "$(CURDIR)/lab" "$(CURDIR)/python" \
	  > "$$($(PYTHON) -c 'import site; print(site.getsitepackages()[0])')/headwater.pth"
	printf '%s\n' '#!$(CURDIR)/$(PYTHON)' 'import sys' 'from headwater_lab.cli import main' \
	  'sys.exit(main())' > $@
	chmod +x $@
