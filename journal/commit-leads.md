# Leads on commits that did not reproduce

The developer of commits (a model) ran each once, on separate processes, and compared the tables with a model.

| Lead | Experiment | Result |
|---|---|---|
| Disk faults during a commit | 245 injected `EIO` and `ENOSPC` errors in the coordinator's calls on tables, results and the log, in both catalogs | 48 writes succeeded and 8 failed. Each table had exactly the successful ones |
| Store outages during a commit | 1,771 lost or failed requests to MinIO, half of them applied, with outages of 3 s | All 159 writes succeeded, each once |
| `cp -a` changes the inodes of a store | A restore with three unfinished queries on a table of `f0af881` | All succeeded with the right rows |
| Unfinished writes of earlier releases | Two each of `9b8502f` and `f0af881`. Eleven of `908b1eba`, ten of them with a lost or applied REST request | Each was applied once |
| Other engines | Spark and PyIceberg read Iceberg formats 1 to 3 in both catalogs after overwrites, row changes and maintenance | Equal rows |
