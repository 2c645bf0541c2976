#!/bin/sh
# Copies the folder of outside checks, and applies the patches that those of ea781db6 need for this build.
# Usage: patched-checks.sh OUTSIDE_CHECKS NEW_FOLDER
# Then run NEW_FOLDER/check/all and NEW_FOLDER/repro/run from the root of a built checkout, with six cores or more.
set -eu
cp -R "$1" "$2"
chmod -R u+w "$2"
for name in checks-found-their-clusters checks-plan-before-an-unclean-election mirror-consent-setups \
    journal-recycled-needs-sorting checks-that-misjudged-a-run open-transactions-are-listed-first; do
    patch --silent --forward --strip=1 --directory="$2" <"$(dirname "$0")/$name.patch"
done
