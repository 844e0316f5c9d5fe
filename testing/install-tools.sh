#!/bin/sh
# Installs the programs that some tests use into .tools, from conda-forge: MinIO and a Python client.
set -eu

tools_directory="$(cd "$(dirname "$0")/.." && pwd)/.tools"

install_tool() { # PROGRAM PACKAGE...
  prefix=$tools_directory/$1
  [ ! -x "$prefix/bin/$1" ] || return 0
  shift
  installer=$(command -v micromamba || command -v mamba || command -v conda) || {
    echo "Installing $* requires micromamba, mamba or conda on PATH." >&2
    exit 1
  }
  "$installer" create --quiet --yes --prefix "$prefix" --override-channels --channel conda-forge "$@"
}

install_tool minio minio-server=2025.01.20
install_tool python python=3.11 pyarrow libarrow-flight
