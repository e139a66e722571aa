"""Hollow hosts (docs/hollow-hosts.md), of which one process of baton-hollow runs many."""
