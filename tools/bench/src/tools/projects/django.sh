# shellcheck shell=sh
pip3 download --quiet --no-deps --no-binary django --dest "$PROJECTS/downloads/django" django==5.2
tar -xzf "$PROJECTS"/downloads/django/*.tar.gz --strip-components 1 --no-same-owner
git init --quiet --initial-branch main
# Maintenance would detach, and outlive the mount.
git config maintenance.auto false
git config gc.auto 0
git add --all --force
git -c user.name=Editor -c user.email=editor@example.com commit --quiet --message 'Django 5.2'
git gc --quiet

# Work in progress, so that an empty status is a wrong answer.
echo '# An edit.' >>django/db/models/query.py
echo '# A new file.' >django/utils/untracked.py
rm docs/faq/help.txt
