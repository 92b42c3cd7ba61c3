# shellcheck shell=sh
pip3 download --quiet --no-deps --no-binary django --dest "$PROJECTS/downloads/old-django" django==4.2.20
git init --quiet --initial-branch old
# Maintenance would detach, and outlive the mount.
git config maintenance.auto false
git config gc.auto 0
commit() {
    tar -xzf "$PROJECTS/downloads/$1"/*.tar.gz --strip-components 1 --no-same-owner
    git add --all --force
    git -c user.name=Editor -c user.email=editor@example.com commit --quiet --message "$1"
}
commit old-django
git switch --quiet --create main
git rm --quiet -r .
commit django
git gc --quiet
