#!/bin/bash
# pack.sh CHECKOUT ARCHIVE: makes an archive of a built checkout of 763686c, which has none of its own.
set -euo pipefail
staged=$(mktemp -d)
trap 'rm -r "$staged"' EXIT
mkdir -p "$staged/first/lib"
cp "$(dirname "$0")/foreflow" "$staged/first"
tr : '\n' < "$1/cli/target/runtime.classpath" | xargs cp -t "$staged/first/lib" "$1/cli/target/foreflow-cli.jar"
tar czf "$2" -C "$staged" first
