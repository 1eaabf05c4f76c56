# Equal doubles had a variance

**Found by** a model's independent test of use cases (cases-8). With a repeated 9.99, most windows had a mean outside their minimum and maximum, and the value itself had a z-score of up to 20.

**Cause.** Each group's mean was its rounded sum divided by its count, so groups of equal values had different means.

**Fix.** `Moments` limits a mean to the group's minimum and maximum, which each partial stores, and a group of equal values has no deviations. That also corrects the partials that 0.4.0 stored.
Longs whose sum exceeds 2^53 had the same error. A variance beyond the range of double is now infinity instead of NaN, which is one part of review-17.

**Test.** `MomentsTest`. **Cost.** Three comparisons per merged partial; not measured.
