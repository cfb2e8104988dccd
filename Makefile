# Needs Rust, Python 3.10 or later, and a C compiler. Everything else goes into .venv and target.

PYTHON ?= python3
# Seeds that `make test` runs in the simulator.
SEEDS ?= 4000
# Python tests that run at once. With root, each has a sandbox with its own share of the cores.
JOBS ?= $(shell echo $$(( ($$(nproc) + 1) / 2 )))
# Stages of `make test` that run at once.
STAGES ?= $(shell echo $$(( ($$(nproc) + 7) / 8 )))
# PyTorch takes 6 GB. With TORCH=no, `make test` does not install it, and skips the tests that need it.
TORCH ?= yes

BIN := .venv/bin
NATIVE := python/embedps/_native.abi3.so
CHECKED := $(CURDIR)/target/checked
# Two runs of pip at once would spoil the environment. Bytecode for modules that nobody imports would waste space.
PIP := PIP_COMPILE=0 flock .venv $(BIN)/python -m pip --quiet --disable-pip-version-check
PYTEST = EMBEDPS_PROGRAM=$(CHECKED)/embedps PYTHONPATH=$(CHECKED)/python OMP_NUM_THREADS=1 \
	$(BIN)/pytest
SANDBOXES = --sandbox --numprocesses $(JOBS) --dist worksteal
# What they need.
PYTHON_TESTS := test-build $(if $(filter yes,$(TORCH)),torch) .venv/.test target/.downloads
TOGETHER = $(MAKE) --no-print-directory --jobs=$(STAGES) --keep-going --output-sync

.PHONY: benchmarks build demo docs wheel movielens torch test quick test-build test-rust test-sim test-python test-online test-known-issues planted promises lint fmt clean

# One cargo run builds the command, the simulator and Python's native module, so no crate is compiled twice.
build: .venv/.run
	cargo build --release --locked --workspace
	@cmp -s target/release/libembedps_native.so $(NATIVE) || install target/release/libembedps_native.so $(NATIVE)

demo: build
	target/release/embedps demo

# Zig links against an old glibc, so the wheel runs on any Linux since 2014, whatever this machine has.
wheel: .venv/.wheel
	PATH="$(CURDIR)/$(BIN):$$PATH" maturin build --release --zig --compatibility manylinux2014 --out dist

# Builds the site into target/site, and fails on a broken link. `.venv/bin/mkdocs serve` shows it.
docs: .venv/.docs
	$(BIN)/mkdocs build

movielens: build torch
	$(BIN)/python examples/movielens/compare.py --plot target/movielens.png

# Needs redis-server too. benchmarks/run.py describes the OPTIONS.
benchmarks: build torch
	$(BIN)/python benchmarks/run.py $(OPTIONS)

torch: .venv/.torch

# Tests on real processes have deadlines, so they share the cores with no compiler and no other stage but the simulator.
# Each stage prints its output when it ends.
test:
	@$(TOGETHER) test-rust lint test-online
	@$(TOGETHER) test-python test-sim TESTS="-m 'not heavy and not online'"
	@$(TOGETHER) test-python TESTS="-m heavy -k 'not control' -o norecursedirs=" JOBS=$$(( ($(JOBS) + 2) / 3 ))
	@$(TOGETHER) test-known-issues

# For each merge: the linters, the Rust tests, a few seeds, and the Python tests of tests/quick.txt.
quick:
	@$(TOGETHER) test-rust lint $(PYTHON_TESTS)
	@$(TOGETHER) test-python test-sim TESTS="@tests/quick.txt -m 'not heavy and not online'" SEEDS=128

# The tests import a linked copy of the package, so that they leave `make build`'s native module in place.
test-build:
	cargo build --quiet --profile checked --locked --workspace --all-targets
	@rm -rf $(CHECKED)/python && cp -rs $(CURDIR)/python $(CHECKED)/python
	@ln -sf $(CHECKED)/libembedps_native.so $(CHECKED)/$(NATIVE)

test-rust: test-build
	cargo test --quiet --profile checked --locked --workspace --no-fail-fast

# Its time is simulated, so it can give way to the tests that run in real time.
test-sim: test-build
	nice -n 19 $(CHECKED)/embedps-sim --seeds $(SEEDS)
	nice -n 19 $(CHECKED)/embedps-sim --seeds $(SEEDS) --turnover
	nice -n 19 $(CHECKED)/embedps-sim --seeds $$(($(SEEDS) / 16)) --crowd
	nice -n 19 $(CHECKED)/embedps-sim --seeds $$(($(SEEDS) / 4)) --rollbacks
	nice -n 19 $(CHECKED)/embedps-sim --seeds $$(($(SEEDS) / 4)) --writers
	nice -n 19 $(CHECKED)/embedps-sim --seeds $$(($(SEEDS) / 2)) --lasting
	nice -n 19 $(CHECKED)/embedps-sim --seeds $$(($(SEEDS) / 4)) --removals
	nice -n 19 $(CHECKED)/embedps-sim --seeds $$(($(SEEDS) / 8)) --alterations
	nice -n 19 $(CHECKED)/embedps-sim --seeds $$(($(SEEDS) / 8)) --upgrades
	nice -n 19 $(CHECKED)/embedps-sim --seeds $$(($(SEEDS) / 16)) --evictions
	nice -n 19 $(CHECKED)/embedps-sim --seeds $$(($(SEEDS) / 16)) --splits
	nice -n 19 $(CHECKED)/embedps-sim --seeds $$(($(SEEDS) / 32)) --cuts

# TESTS names some of them, as for pytest.
test-python: $(PYTHON_TESTS)
	$(PYTEST) $(SANDBOXES) $(TESTS)

test-online: $(PYTHON_TESTS)
	$(PYTEST) tests/project -m online

# The open bugs' cases, which are expected to fail. `make test` runs the heavy ones with the other heavy tests.
# `make test-python TESTS=tests/known_issues` also runs their controls.
test-known-issues: $(PYTHON_TESTS)
	$(PYTEST) $(SANDBOXES) tests/known_issues -m 'xfail and not heavy'

# Plants known bugs in a scratch copy, one at a time, and requires a test to catch each. BUGS names some of them.
planted: build torch .venv/.test
	PYTHONPATH=tests $(BIN)/python -m planted $(BUGS)

# Holds real processes under faults to tests/promises/PROMISES.md. Needs root. SCENARIOS names some of them.
promises: build .venv/.test
	$(BIN)/python tests/promises/check.py $(OPTIONS) $(SCENARIOS)

lint: .venv/.test
	cargo fmt --all --check
	CARGO_INCREMENTAL=0 cargo clippy --quiet --locked --workspace --all-targets -- -D warnings
	$(BIN)/ruff format --check
	$(BIN)/ruff check
	$(BIN)/python tests/project/bare_sleeps.py
	$(BIN)/mypy

fmt: .venv/.test
	cargo fmt --all
	$(BIN)/ruff check --fix-only
	$(BIN)/ruff format

clean:
	rm -rf target dist .venv $(NATIVE) .mypy_cache .pytest_cache .ruff_cache

# A sandbox has no network, so its tests get these beforehand.
target/.downloads: tests/ranker/go.sum .venv/.test $(if $(filter yes,$(TORCH)),.venv/.torch)
	! command -v go >/dev/null || go -C tests/ranker mod download
	[ ! -e .venv/.torch ] || PYTHONPATH=examples/movielens $(BIN)/python -c 'import data; data.download()'
	@mkdir -p target && touch $@

# The environment imports the package from where it lies, and its `embedps` is the stand-alone program.
.venv/.run: pyproject.toml
	$(PYTHON) -m venv .venv
	$(PIP) install 'pip>=25.1'
	$(PIP) install --group run
	echo ../../../../python > "$$($(BIN)/python -c 'import site; print(site.getsitepackages()[0])')/embedps.pth"
	ln -sf ../../target/release/embedps $(BIN)/embedps
	@touch $@

.venv/.docs .venv/.wheel: .venv/.%: .venv/.run
	$(PIP) install --group $*
	@touch $@

.venv/.test: .venv/.docs .venv/.wheel
	$(PIP) install --group test --group deploy
	@touch $@

# TorchRec asks for FBGEMM's CUDA build, so its other needs are listed by hand. Not every platform has these
# wheels. Where one is missing, the tests that need it skip themselves.
.venv/.torch: .venv/.run
	-$(PIP) install --group torch && $(PIP) install --group torchrec && \
		$(PIP) install --no-deps torchrec==1.9.2 && touch $@
