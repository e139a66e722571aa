"""What the runner finds out for itself, by looking at the fleet's processes and the events that they write."""
