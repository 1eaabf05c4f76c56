# What the fixes after 0.4.0 cost the main job

`benchmarks/run headline --sampled --workload-set cards=2000000 --workload-set events=12000000` on an idle machine with 32 cores, alternating, with a fresh seed per run.
All runs passed verification at 300,000 events/s. Nothing was tuned.

| Commit | Events per CPU-second | p99, ms | First run, not counted |
|---|---|---|---|
| `11bd7881` | 41,459 / 42,055 / 39,865 | 176 / 178 / 189 | 37,169; 195 ms |
| `83cf9c8a` | 42,752 / 41,602 / 42,082 | 183 / 180 / 178 | 44,508; 177 ms |
| `11bd7881`, second series | 40,808 / 42,147 / 42,384 | 185 / 180 / 180 | 34,062; 302 ms |
| `2a5d76f7`, second series | 43,407 / 45,629 / 40,375 | 186 / 191 / 167 | 38,875; 194 ms |
| `11bd7881`, third series | 38,735 / 41,024 / 43,446 | 201 / 183 / 196 | None |
| `b61756e5`, third series | 39,201 / 39,580 / 43,743 | 181 / 163 / 182 | None |

The ranges overlap, so no cost shows. A series on a contended host had 36,284 to 40,119 for `91e2fa91`, and 31,138 to 42,789 for `11bd7881`. `83cf9c8a` has the barrier for the coordinators' backups, the new repairs and the held watermarks. The benchmark uses none of the features whose
costs are only stated in [bugs](bugs): orderings, panes, broadcast state, lookups and savepoints. The largest of those is that an S3 increment now reads all the runs that it shares.
