# shellcheck shell=sh
tar -xzf "$PROJECTS"/downloads/django/*.tar.gz --strip-components 1 --no-same-owner
git init --quiet --initial-branch main
# Maintenance would detach, and outlive the mount.
git config maintenance.auto false
git config gc.auto 0
git config user.name Editor
git config user.email editor@example.com
git add --all --force
git commit --quiet --message 'Django 5.2'
git switch --quiet --create topic
git ls-files 'django/db/*.py' | head -20 | while read -r file; do
    echo '# An edit.' >>"$file"
    git commit --quiet --all --message "Edit $file"
done
git switch --quiet main
echo 'An edit.' >>README.rst
git commit --quiet --all --message 'Edit the README'
git switch --quiet topic
git gc --quiet
