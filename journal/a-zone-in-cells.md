# A zone in cells

## The questions that one machine left

[Cells](cells.md) had run with 40,000 hosts at most, which fill 32 cores. `zone.toml` had run only [as one control plane](a-whole-zone.md). Only more machines can answer these:

1. As ten cells of three controllers, does it drain within 1.03 times its floor, with 5,000 places that one command deals among the cells?
2. In the cell that the faults strike, is the p99 of recent reads under 100 ms, and is the API back 5 s after all its controllers restart?
3. With one cell's store and controllers dead, are the others' drains and reads within 5% of what they were?

The smallest set that gives each controller and store member a machine, as a real zone does, is 41: 30 of 4 cores for those, ten of 8 for 10,000 hosts each, and the driver.

A fourth needs 32 cores that nothing else uses, which the shared machine cannot give: why did one plane of 40,000 hosts take [62 s to answer again](cells.md#one-plane-against-four-cells), and does one with a million VMs start at all?
