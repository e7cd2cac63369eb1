# A range that holds the night's end

**Problem.** [The first range](forecast.md) was fitted on simulated nights whose jobs start on time and never fail. `SeededNightsTest` makes up nights that are less kind.
On its seeds 0 to 999, on which all tuning was done, the range of 0.3.0 held 69% of the ends, and 46% in a night's last ninth.

Each row adds to those above it. The width is the median, as a share of the night's length.

| Change | Held | With ten-minute gaps | Width |
|---|---|---|---|
| 0.3.0, which learnt none of these jobs' names | 69% | 68% | 28% |
| [Each number of a name is judged by itself](bugs/numbered-steps-never-learnt.md) | 62% | 26% | 18% |
| Varying starts, retries, late and new jobs, and progress by age | 81% | 69% | 27% |
| Dependencies across a steady wait of up to 30 minutes | 83% | 77% | 26% |
| Wider draws after few nights, failures and holdups to come, and early runs that may be the job | 91% | 87% | 37% |
| No halved variation for a job that is fetching | 91% | 87% | 37% |
| Lengths that keep their mean, shorter holdups, and a 25th of the draws cut from each end | 92% | 88% | 35% |

Before the last row, twice as many ends came before the range as after it, which would have raised needless alarms about deadlines.

**Untouched seeds.** From seed 1,000,000, 400 nights gave 95% at a width of 35%. The ten forecasts of one night mostly hold or miss together, so the two figures differ by
not much more than chance. The test's limits were set before that run.

**Cost.** The range is about twice as wide as in the second row, so more deadlines are listed as at risk.

**Not shown.** The nights and the forecast have one author, and no real cluster's month of nights was at hand. A wait of ten minutes cannot be told from the clock after one night.
