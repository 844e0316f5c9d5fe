# Some CSV totals are read as rows, and one kind of header is refused

Found by the independent testers of clients and of the readers' fixes (models). Script: none. **Open.**

**Symptom.** A `Total` line above a footer line, and a last line `Total Due` that equals no sum, are rows, as in
`908b1eba`. The header `region,2023,2024,null` is refused, although `908b1eba` reads it.

**Cause.** Only the last line is examined for a total. `Total Due` looks like the name `Total Energies`, and that header
looks like the first row of a file without a header.

**Failed attempts.** Refusing every last line that starts with `Total` refused ordinary names. Accepting the header lost
the first row of files without one. The footer was not tried.

**Test.** Expected failures in `KnownSqlBugsTest`.
