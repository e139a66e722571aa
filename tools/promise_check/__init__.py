"""Checks the list of promises (promises.md) from outside: through the API, the guests' sockets and /proc.

machines.py has the nodes, guests.py and operators.py the load, faults.py what goes wrong, and rules.py the judgement.
"""
