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

## The first pass

That pass used at most 8 threads of a worker, and the default cluster of a 32-core host has two workers. It now uses all task threads; no host with that many idle cores measured the gain.
Dates and times are validated as one word and converted with two tables instead of `LocalDate`, and the formats that a value implies are looked up.

Worker or process CPU-seconds with four threads, on an EPYC host with a load of 60 to 190; two alternated clusters per build. The files have 7 columns: 10 million rows of CSV in 795 MB, and 5 million
of JSON in 764 MB. DuckDB 1.5 ran once, 35 minutes earlier, and its aggregates were equal apart from the rounding of a sum.

| First query; second query | CSV | JSON Lines |
|---|---|---|
| Before | 10.7 to 12.9; 3.6 to 4.0 | 9.4 to 9.7; 2.8 to 3.0 |
| **Now** | 9.8 to 11.4; 3.1 | 8.7 to 9.1; 2.6 to 2.7 |
| Also text files in the training run of the AOT cache. Not kept, because the gain is within the noise | 9.8 to 10.1; 3.3 to 3.5 | 8.2 to 8.9; 2.4 to 2.5 |
| DuckDB | 4.9; 4.9 | 3.4; 3.3 |

The pass alone takes 300 to 340 ns per CSV row instead of 360 to 420 there, and its profile is flat: splitting 28%, verifying values 32%, finding the block's end 12%, reading 8%.
**A first query still takes at least twice DuckDB's processor time.** It reads the file twice in a new JVM, so no faster pass can close the gap. Only a pass that also keeps the parsed columns could.

## By column

`CsvSeparators` marks a buffer's separators in a bitmap, so that the end of a field costs one load. `CsvFields` retains up to 512 records, and both passes parse them one column at a time with the same loop.
A JSON name now includes the punctuation around it, so one comparison passes from a value to the next. The first pass counts the line breaks of a buffer without quotes instead of visiting them.
These changes were not timed separately. Both builds gave equal profiles, values and error messages for 4,000 random files, of which 1,752 were refused.

Worker or process CPU-seconds with four threads, on a shared EPYC host; three alternated clusters per build. The files have 8 million rows of 7 columns: 559 MB of CSV, and 1,087 MB of JSON. Both builds' results were equal; DuckDB's were not compared.

| First query; second query | CSV | JSON Lines |
|---|---|---|
| Before | 8.6 to 9.0; 2.2 to 2.5 | 12.4 to 13.1; 3.2 to 3.6 |
| **Now** | 8.1 to 8.9; 1.9 to 2.0 | 9.8 to 11.4; 2.6 to 3.3 |
| DuckDB 1.5 | 3.1 to 3.5; 2.7 to 3.2 | 4.4; 4.3 to 4.9 |

**Wrong guess.** I expected the first query to halve. For CSV its gain is within the noise here, and was 12% in two earlier pairs at a higher load. Later queries use a third less processor time than DuckDB's, and a first one 2.3 to 2.7 times as much.
In a profile of the first CSV query, the first pass has 33% of the samples, the scan 29%, the compilers 18% and the planner's sample 6%. Any first query of a cluster, also of a small Parquet file, costs 0.65 s and 1.1 CPU-seconds more than its repetition.
Parity therefore requires inferring types from a sample and planning again when a later row contradicts them. That was not built.
