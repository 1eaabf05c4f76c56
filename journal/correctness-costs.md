# What the fixes of 0.3.0 cost together

`fe25251d` and `e5cea0c8` ran alternately, three times each, on an otherwise idle machine with 32 virtual AMD EPYC cores:

```sh
benchmarks/run headline --sampled --seconds 40 --workload-set cards=2000000
```

That is a fifth of the headline's cards and 40 s instead of 67 s, with a fresh seed per run and no warm-up. All six runs passed verification.

| Events per CPU-second | `fe25251d` | `e5cea0c8` | Medians |
|---|---|---|---|
| All nodes | 34,503 / 39,216 / 36,320 | 35,771 / 32,227 / 34,371 | -5% |
| Workers | 63,435 / 69,288 / 64,403 | 66,448 / 60,235 / 63,924 | -1% |
| Storage nodes | 84,844 / 101,771 / 94,182 | 85,988 / 76,992 / 82,611 | -12% |

The p99 was 198, 174 and 188 ms, against 185, 190 and 191 ms. The ranges overlap in each row. The storage nodes' loss fits the
[comparison of copied runs](bugs/known-1-wrong-run-reaches-all-replicas.md), but no fix was measured alone. The run has no fault, no added partition and no chained operator,
so it does not show the costs of the merge or of flow control.

The same comparison with `aed87117`, after the remaining fixes, on another machine of that kind. All six runs passed verification.

| Events per CPU-second | `fe25251d` | `aed87117` | Medians |
|---|---|---|---|
| All nodes | 40,796 / 42,428 / 38,894 | 36,507 / 36,180 / 36,464 | -11% |
| Workers | 75,410 / 73,645 / 68,893 | 67,165 / 66,525 / 66,964 | -9% |
| Storage nodes | 99,419 / 112,765 / 100,767 | 88,652 / 87,847 / 89,114 | -12% |

The p99 was 187, 179 and 178 ms, against 184, 185 and 176 ms. The ranges of efficiency no longer overlap. The workers' loss has not been attributed to a fix.

Again with `1e37dc52`, whose commits wait for a backup's sync and whose segments have checksums. All six runs passed verification.

| Events per CPU-second | `fe25251d` | `1e37dc52` | Medians |
|---|---|---|---|
| All nodes | 40,412 / 39,346 / 39,104 | 33,978 / 36,204 / 38,313 | -8% |
| Workers | 74,251 / 69,158 / 68,097 | 61,897 / 65,595 / 69,254 | -5% |
| Storage nodes | 99,502 / 103,524 / 103,080 | 84,169 / 89,947 / 94,738 | -13% |

The p99 was 200, 177 and 180 ms, against 185, 191 and 187 ms. The three runs of `1e37dc52` span 12%, so they show no difference from `aed87117`.

Again with `f11f4696`, which also verifies entries before their commit and their flush. All six runs passed verification.

| Events per CPU-second | `fe25251d` | `f11f4696` | Medians |
|---|---|---|---|
| All nodes | 38,600 / 42,892 / 41,269 | 31,433 / 33,706 / 37,020 | -18% |
| Workers | 71,062 / 74,938 / 71,518 | 57,674 / 62,189 / 68,846 | -13% |
| Storage nodes | 94,672 / 113,243 / 109,221 | 76,804 / 81,802 / 89,183 | -25% |

The p99 was 263, 172 and 188 ms, against 189, 183 and 181 ms. The runs of `f11f4696` span 17% and overlap those of `1e37dc52`. No fix was measured alone.
