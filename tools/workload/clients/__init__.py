"""Everything that acts on the service from outside: through the public API, or a guest's socket."""
