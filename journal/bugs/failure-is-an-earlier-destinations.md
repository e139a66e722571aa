# A failure was an earlier destination's, and did not say so

**How it showed.** A failed migration showed one destination beside the refusal of another. Found by a review of the known limits.

**Cause.** An attempt that the deadline cuts short as it begins leaves the failure before it in place, since that one says more.

**Fix.** If the migration has had another host, the text says that the failure was an earlier attempt's, and how the last one ended.
The reason stays, since it is what used up the time, and a drain's retries go by it.

**Test.** `AFailureOfAnEarlierDestinationIsNotPassedOffAsTheLastOnes`.
