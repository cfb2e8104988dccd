# Usage: sandbox.sh CHECKOUT COMMAND...
# Furnishes the namespaces that sandbox.py has made, and runs the command. As their first process it reaps orphans.
set -eu
checkout=$(realpath "$1")
shift

ip link set lo up
mount -t tmpfs -o mode=1777 tmpfs /dev/shm

# A real file system, so that direct IO works. Its image is sparse, and goes with the last process.
image=$(mktemp)
truncate --size 32G "$image"
mkfs.ext4 -q -m 0 -O ^has_journal "$image"
mkdir /dev/shm/tmp
mount -o loop,nobarrier,discard,noinit_itable "$image" /dev/shm/tmp
rm "$image"
chmod 1777 /dev/shm/tmp
case $checkout in /tmp/*)
    mkdir -p "/dev/shm$checkout"
    mount --rbind "$checkout" "/dev/shm$checkout"
esac
mount --move /dev/shm/tmp /tmp
rmdir /dev/shm/tmp

# The compilers keep their caches.
export CARGO_HOME="${CARGO_HOME:-$HOME/.cargo}" RUSTUP_HOME="${RUSTUP_HOME:-$HOME/.rustup}"
export GOPATH="${GOPATH:-$HOME/go}" GOCACHE="${GOCACHE:-$HOME/.cache/go-build}"
export TMPDIR=/tmp HOME=/tmp/home
# A pytest that a test starts deletes old folders of earlier runs, and must not take the worker's for one.
export PYTEST_DEBUG_TEMPROOT=/tmp/inner
mkdir "$HOME" "$PYTEST_DEBUG_TEMPROOT"
"$@"
