# Speed of CSV and JSON Lines scans

## Problem

Scans of text tables were 2.5 times slower than DuckDB's. FastCSV decoded bytes to characters, a callback copied every field back, and each
typed value became a `String` and then a boxed object. Jackson tokenized every member of a JSON line, requested or not.

## Design

- **CSV fields are ranges of the input's bytes**, found eight bytes at a time. No Java library offers that, so `CsvFields` replaces FastCSV, which
  remains as the oracle of its test.
- **Canonical values are parsed from bytes.** Anything else, such as `1,234` or `1e3`, goes to the general parsers, which define the result.
  The first pass uses the same parser to skip values that cannot change a column's inferred format.
- **A JSON scan trusts the first pass**, in which Jackson has validated every line. It predicts each name from its predecessor, skips
  unrequested values, and gives Jackson only arrays, whole objects and strings with escapes.

## Results

Worker or process CPU-seconds with three threads, reuse off, on a Xeon with a load of 40 to 65; the range of three runs. The files have 9 columns:
5 million rows of CSV in 531 MB, and 3 million of JSON in 690 MB. The aggregates were equal, apart from DuckDB's rounding of a sum.

| | CSV, all columns | CSV, one | JSON, all | JSON, one |
|---|---|---|---|---|
| Waybill | 2.2 to 2.8 | 1.0 to 1.2 | 2.0 | 1.2 to 1.4 |
| DuckDB 1.5 | 3.3 to 3.5 | 1.8 | 2.4 to 2.6 | 1.3 to 1.4 |

Parsing eight digits per step, comparing names as words and reading local files in small blocks changed nothing beyond the noise of that host.

**The first query of a file is still three to four times slower than DuckDB's**: 9.6 CPU-seconds for either file, with compilation. It
[infers types from all rows](table-formats.md#text) instead of a sample, and for JSON that pass is Jackson's.
