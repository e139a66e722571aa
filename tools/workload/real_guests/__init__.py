"""Real Linux guests in a workload: their images, network and specs, and what /proc says of them."""
