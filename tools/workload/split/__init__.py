"""A workload split over several machines. Each starts only its own share; their histories are merged afterwards."""
