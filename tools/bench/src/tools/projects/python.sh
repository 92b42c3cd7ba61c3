# shellcheck shell=sh
python3 -m venv .venv
.venv/bin/python -m pip install --quiet --no-index "$PROJECTS"/downloads/wheels/*.whl
# A first run leaves the compiled tests that any project in use has.
.venv/bin/python -m pytest --quiet --noconftest --pyargs numpy.matrixlib
