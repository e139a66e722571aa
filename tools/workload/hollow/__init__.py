"""Hollow hosts (workloads/README.md), of which one process of baton-hollow runs many."""
