#!/bin/bash
# Writes the stand-in's corpus to $1: the GCIDE dictionary as ASCII, without its indentation and the
# source line that ends each paragraph, which a model would learn for free.
set -euo pipefail
export LC_ALL=C

dictionary=/usr/share/dictd/gcide.dict.dz
if [ ! -r "$dictionary" ]; then
  echo "$dictionary is missing: install the Debian package dict-gcide" >&2
  exit 1
fi
mkdir -p "$(dirname "$1")"
zcat "$dictionary" | grep -av '^ *\[[^]]*\] *$' | tr -cs '!-~' ' ' >"$1.part"
mv "$1.part" "$1"
