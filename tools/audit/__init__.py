"""The independent audit: clients and rules that were written from the documents alone (tools/promise_check/README.md).

It borrows the workload runner's machinery for starting a fleet and striking it, and none of its clients or checks.
"""
