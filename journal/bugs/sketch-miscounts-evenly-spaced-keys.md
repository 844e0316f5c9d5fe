# The sketches of a scan miscounted evenly spaced keys

Introduced with the sketches (`ec0111ad`). It affected estimates, and no result.

**Symptom.** A small night logged 30,474 customers instead of 39,868, which is five standard errors. At scale 30 and at 1 TB, the night's keys happened to be within 8%.

**Cause.** The low bits of a hash select the register, but `RowHasher` ends with a multiplication, which makes only the high bits uniform.

**Fix.** `KeySketcher` folds the high half into the low one. Estimate over true count, for 324 sets of 1,000 to 2 million integers with nine strides:

| Register from | Range | Root mean square error |
|---|---|---|
| The low bits | 0.21 to 1.56 | 21% |
| The high bits | 0.87 to 1.22 | 5.4% |
| **Both halves** | 0.89 to 1.14 | 4.4%, as theory predicts |

**Test.** `KeySketcherTest`. No earlier test covered that class.
