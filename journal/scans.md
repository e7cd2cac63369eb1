# Scheduling tables

On [the warehouse night](warehouse-night.md), tasks waited 40% of their time for tables, which nothing scheduled. On two workers of a busy machine, with the
page cache's size emulated, direct Spark took 139 s and Foreflow 127. With [tables scheduled](../docs/tables.md) it took 110. Each is one run.
