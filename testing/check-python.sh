#!/bin/sh
# Lints all Python, and checks the types of the Python that is shipped. Requires testing/install-tools.sh.
set -eu
cd "$(dirname "$0")/.."

.tools/ruff/bin/ruff check --no-cache --quiet
.tools/ruff/bin/mypy --python-executable .tools/pyspark/bin/python execution/src/main/resources/dev/waybill/execution/python
.tools/ruff/bin/mypy --python-executable .tools/dbt/bin/python dbt-waybill/dbt/adapters/waybill/spark_compatibility.py
