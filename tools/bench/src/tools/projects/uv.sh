# shellcheck shell=sh
pip3 install --quiet --upgrade --only-binary :all: --target "$PROJECTS/downloads/uv" uv==0.6.14
# Installing once fills uv's cache.
uv venv --quiet
uv pip install --quiet --no-index "$PROJECTS"/downloads/wheels/*.whl
rm -r .venv
uv venv --quiet
