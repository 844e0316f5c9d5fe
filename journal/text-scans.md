# Speed of CSV and JSON Lines scans

## Problem

Scans of text tables were 2.5 times slower than DuckDB's. FastCSV decoded bytes to characters, a callback copied every field back, and each
typed value became a `String` and then a boxed object. Jackson tokenized every member of a JSON line, requested or not.

## Design

- **CSV fields are ranges of the input's bytes**, found eight bytes at a time. No Java library offers that, so `CsvFields` replaces FastCSV, which
  remains as the oracle of its test.
- **Canonical values are parsed from bytes.** Anything else, such as `1,234` or `1e3`, goes to the general parsers, which define the result.
  The first pass uses the same parser to skip values that cannot change a column's inferred format.
- **A JSON scan trusts the first pass**, which has validated every line. It predicts each name from its predecessor, skips
  unrequested values, and gives Jackson only arrays, whole objects and strings with escapes.

## Results

Worker or process CPU-seconds with three threads, reuse off, on a Xeon with a load of 40 to 65; the range of three runs. The files have 9 columns:
5 million rows of CSV in 531 MB, and 3 million of JSON in 690 MB. The aggregates were equal, apart from DuckDB's rounding of a sum.

| | CSV, all columns | CSV, one | JSON, all | JSON, one |
|---|---|---|---|---|
| Waybill | 2.2 to 2.8 | 1.0 to 1.2 | 2.0 | 1.2 to 1.4 |
| DuckDB 1.5 | 3.3 to 3.5 | 1.8 | 2.4 to 2.6 | 1.3 to 1.4 |

Parsing eight digits per step, comparing names as words and reading local files in small blocks changed nothing beyond the noise of that host.

On a quiet EPYC host of 32 cores, with the default cluster, 40 million rows and one aggregate of each of 7 columns; three alternated clusters per build, in seconds.
Waybill's times include the client, which takes 0.8 s for `SELECT 1`, and DuckDB ran in an open session. Only the two builds' results were compared.

| | `61c32857`, first and later queries | `770aa74d` | DuckDB 2.0 |
|---|---|---|---|
| CSV, 3.4 GB | 7.7 to 8.7; 2.7 to 3.1 | 4.1 to 4.2; 1.6 to 1.8 | 1.4 to 1.6; 0.85 to 1.0 |
| JSON Lines, 5.5 GB | 7.7 to 8.9; 3.1 to 3.5 | 4.0 to 4.2; 1.7 to 1.9 | Failed, and its error was not recorded |

Without the client's start, a later CSV query is as fast as DuckDB's. **The first query of a file is still over twice as slow**, because it
[infers types from all rows](table-formats.md#text) instead of a sample, on workers that have compiled nothing yet. In that pass, `JsonLineMatcher` leaves to Jackson
only the lines that are unusual or might change a type. That lowered the first JSON query from 9.6 to 8.2 CPU-seconds, in single runs.
