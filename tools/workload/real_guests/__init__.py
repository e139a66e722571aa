"""Real Linux guests in a workload: their images, network and specs, their clients, and the rules that only they need."""
