#!/bin/sh
# Installs the programs that some tests and benchmarks use into .tools, from conda-forge: MinIO, Helm, dbt, PySpark, ruff, mypy, and Python with pyarrow and DuckDB.
set -eu

tools_directory="$(cd "$(dirname "$0")/.." && pwd)/.tools"

install_tool() { # PROGRAM PACKAGE...
  prefix=$tools_directory/$1
  [ "$(cat "$prefix/packages" 2>/dev/null)" != "$*" ] || return 0
  packages=$*
  shift
  installer=$(command -v micromamba || command -v mamba || command -v conda) || {
    echo "Installing $* requires micromamba, mamba or conda on PATH." >&2
    exit 1
  }
  rm -rf "$prefix"
  "$installer" create --quiet --yes --prefix "$prefix" --override-channels --channel conda-forge "$@"
  echo "$packages" >"$prefix/packages"
}

install_tool minio minio-server=2025.01.20
install_tool helm kubernetes-helm=4.2.0
install_tool python python=3.11 pyarrow libarrow-flight python-duckdb=1.5.1 duckdb-extension-httpfs
install_tool dbt python=3.10 dbt-core=1.11.7 dbt-adapters=1.22.9 pyarrow pip setuptools
install_tool ruff ruff=0.16.9 mypy=2.3.0
install_tool pyspark python=3.11 pyspark=4.1.2 'pandas<3' pyarrow grpcio grpcio-status googleapis-common-protos zstandard
