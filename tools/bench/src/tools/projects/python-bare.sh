# shellcheck shell=sh
pip3 download --quiet --only-binary :all: --dest "$PROJECTS/downloads/wheels" \
    numpy==2.2.4 pandas==2.2.3 pytest==8.3.5 iniconfig==2.1.0 packaging==24.2 pluggy==1.5.0 \
    python-dateutil==2.9.0.post0 pytz==2025.2 six==1.17.0 tzdata==2025.2
python3 -m venv .venv
