#!/bin/sh
# Installs the MinIO server that the S3 tests start into .tools/minio, from conda-forge.
set -eu

prefix="$(cd "$(dirname "$0")/.." && pwd)/.tools/minio"
if [ -x "$prefix/bin/minio" ]; then
  exit 0
fi
for installer in micromamba mamba conda; do
  if command -v "$installer" >/dev/null; then
    exec "$installer" create --quiet --yes --prefix "$prefix" \
      --override-channels --channel conda-forge minio-server=2025.01.20
  fi
done
echo "Installing MinIO requires micromamba, mamba or conda on PATH." >&2
exit 1
