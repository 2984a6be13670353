# Each target first installs what it needs and doesn't find. docs/contributing.md lists them.

JOBS ?= $(shell nproc)
# A Python test runs a whole cluster against the real clock. It mostly waits, and needs its cores
# only in bursts, so a large machine runs the suites side by side, and a small one in turn.
SIDE_BY_SIDE := $(shell test $(JOBS) -ge 16 && echo yes)
part_of_cores = $(shell expr \( $(JOBS) + $(1) - 1 \) / $(1))
CPP_TESTS ?= $(if $(SIDE_BY_SIDE),$(call part_of_cores,4),$(JOBS))
PYTHON_TESTS ?= $(call part_of_cores,$(if $(SIDE_BY_SIDE),2,4))
TORCH_TESTS ?= $(call part_of_cores,4)
SANITIZERS ?= address,undefined thread
FUZZ_S ?= 30
CXX_FILES ?= $(shell find bench examples include lab python src tests -name '*.cc' -o -name '*.h')

PROGRAMS := headwater headwater-disk headwater-eval headwater-observer headwater-site headwater-wan
FUZZERS := $(basename $(notdir $(wildcard tests/fuzz/*_fuzzer.cc)))
PYTHON := .venv/bin/python
TORCH_PYTHON := .venv/torch/bin/python
MYPY := $(PYTHON) -m mypy --python-executable $(TORCH_PYTHON)
PYTEST := -m pytest -ra --durations 10 --dist loadgroup --numprocesses
# What the short run under the sanitizers covers: bytes from peers and disks, and the state machines.
SANITIZED_TESTS := numeric store stripe client
SANITIZED_SIMULATIONS := agreement hubs stripes sites

# Another checkout then finds this one's objects in the cache.
export CCACHE_BASEDIR ?= $(CURDIR)
export CCACHE_NOHASHDIR := 1

.PHONY: build deb wheel demo all test test-cpp test-python test-torch test-stacks lint lint-style lint-types lint-tidy \
        lint-compilers format sanitize sanitize-short fuzz packages dev-packages openssl

# The programs in build/bin, the C++ library, and .venv/bin/headwater-lab.
build: packages openssl .venv/bin/headwater-lab
	test -f build/build.ninja || cmake -S . -B build -G Ninja -DHEADWATER_TESTS=OFF
	cmake --build build -j $(JOBS) --target $(PROGRAMS) headwater_shared

# dist/headwater_VERSION_ARCH.deb, for the machines of hubs.
deb: packages openssl
	@.ci/install-packages .ci/packages-deb.txt
	test -f build/build.ninja || cmake -S . -B build -G Ninja -DHEADWATER_TESTS=OFF
	cmake --build build -j $(JOBS) --target headwater
	packaging/build-deb

# dist/headwater-*.whl, for sites, and dist/headwater_lab-*.whl.
wheel: packages
	CMAKE_BUILD_PARALLEL_LEVEL=$(JOBS) packaging/build-wheel

demo: build
	.venv/bin/headwater-lab demo

# Also the Python module, the tests and the benchmarks.
all: dev-packages openssl .venv/tools-installed
	cmake -S . -B build -G Ninja -DHEADWATER_TESTS=ON -DHEADWATER_PYTHON=ON \
	  -DPython_EXECUTABLE="$(CURDIR)/$(PYTHON)"
	cmake --build build -j $(JOBS)

# Every suite runs, whichever fails.
test: all .venv/stacks-installed .venv/s3-installed
	$(MAKE) --keep-going --old-file all $(if $(SIDE_BY_SIDE),--jobs --output-sync,--jobs 1) \
	  test-cpp test-python test-torch test-stacks

test-cpp: all
	ctest --test-dir build -j $(CPP_TESTS) --output-on-failure --no-tests=error

test-python: all .venv/s3-installed
	$(PYTHON) $(PYTEST) $(PYTHON_TESTS) tests --ignore tests/python/pytorch --ignore tests/python/stacks

test-torch: all .venv/torch-installed
	$(TORCH_PYTHON) $(PYTEST) $(TORCH_TESTS) tests/python/pytorch

test-stacks: all .venv/stacks-installed
	.venv/stacks/bin/python $(PYTEST) $(call part_of_cores,16) tests/python/stacks

lint: lint-style lint-types lint-tidy lint-compilers

lint-style: dev-packages .venv/tools-installed
	@echo clang-format; clang-format --dry-run --Werror $(CXX_FILES)
	$(PYTHON) -m ruff format --check
	$(PYTHON) -m ruff check

# Several runs, since some benchmarks and examples have the same module names. The later ones are as
# the oldest Python that the wheel serves.
lint-types: .venv/tools-installed .venv/torch-installed
	$(MYPY) lab python bench bench/run .ci/check-compilers
	$(MYPY) --python-version 3.10 python examples --exclude examples/llama
	$(MYPY) --python-version 3.10 examples/llama

lint-tidy: all
	@echo clang-tidy; printf '%s\n' $(filter %.cc,$(CXX_FILES)) \
	  | xargs -P $(JOBS) -n 1 clang-tidy -p build --quiet --extra-arg=-fno-caret-diagnostics --extra-arg="-I$(CURDIR)/include"

lint-compilers: all
	$(PYTHON) .ci/check-compilers $(JOBS)

format: dev-packages .venv/tools-installed
	@clang-format -i $(CXX_FILES)
	$(PYTHON) -m ruff check --select I --fix
	$(PYTHON) -m ruff format

# The C++ tests, once for each word of SANITIZERS. Spin's runs have no code of ours in them.
sanitize: dev-packages
	set -e; for kind in $(SANITIZERS); do \
	  folder=build-$${kind%%,*}; \
	  cmake -S . -B $$folder -G Ninja -DHEADWATER_SANITIZE=$$kind; \
	  cmake --build $$folder -j $(JOBS); \
	  ctest --test-dir $$folder -j $(JOBS) --output-on-failure --exclude-regex '^spec\.'; \
	done

# A part of that, which is quick to build. Clang instruments code far sooner than GCC does.
sanitize-short: dev-packages
	CXX=clang++ cmake -S . -B build-short -G Ninja -DHEADWATER_SANITIZE=address,undefined
	cmake --build build-short -j $(JOBS) --target headwater-sim $(SANITIZED_TESTS:%=%_test)
	ctest --test-dir build-short -j $(CPP_TESTS) --output-on-failure --no-tests=error \
	  --label-regex "^($$(echo $(SANITIZED_TESTS) | tr ' ' '|'))$$"
	printf '%s\n' $(SANITIZED_SIMULATIONS) | xargs -P $(JOBS) -I {} \
	  build-short/bin/headwater-sim --kind {} --spares --seeds 1..10 --jobs 1

# Each fuzzer for FUZZ_S seconds. What they find stays in build-fuzz/.
fuzz: dev-packages
	CXX=clang++ cmake -S . -B build-fuzz -G Ninja -DHEADWATER_SANITIZE=address,undefined,fuzzer-no-link
	cmake --build build-fuzz -j $(JOBS) --target $(FUZZERS)
	set -e; cd build-fuzz; for name in $(FUZZERS); do \
	  mkdir -p corpus/$$name; \
	  bin/$$name corpus/$$name -max_total_time=$(FUZZ_S) -verbosity=0 -print_final_stats=1; \
	done

packages:
	@.ci/install-packages

dev-packages: packages
	@.ci/install-packages .ci/packages-dev.txt

# A faster OpenSSL than the system's, if it can be had.
openssl:
	@test -f build/lib/headwater/libssl.so.3 || packaging/fetch-openssl build \
	  || echo "The programs will use the system's OpenSSL, which may be slower."

# Points at the sources. Installing the wheel would compile the C++ a second time.
.venv/bin/headwater-lab: | packages
	/usr/bin/python3 -m venv .venv
	printf '%s\n' "$(CURDIR)/lab" "$(CURDIR)/python" \
	  > "$$($(PYTHON) -c 'import site; print(site.getsitepackages()[0])')/headwater.pth"
	printf '%s\n' '#!/bin/sh' 'exec "$(CURDIR)/$(PYTHON)" -m headwater_lab "$$@"' > $@
	chmod +x $@

.venv/tools-installed: .ci/requirements.txt .ci/install-helm | .venv/bin/headwater-lab
	$(PYTHON) -m pip install --quiet --disable-pip-version-check -r $<
	.ci/install-helm "$(CURDIR)/.venv/helm"
	touch $@

.venv/torch-installed: .ci/install-torch | .venv/bin/headwater-lab
	$< $(PYTHON) "$(CURDIR)/.venv/torch"
	touch $@

.venv/s3-installed: .ci/install-s3-server | .venv/bin/headwater-lab
	$< "$(CURDIR)/.venv/seaweedfs"
	touch $@

.venv/stacks-installed: .ci/install-stacks .venv/torch-installed
	$< "$(CURDIR)/.venv/torch" "$(CURDIR)/.venv/stacks"
	touch $@
