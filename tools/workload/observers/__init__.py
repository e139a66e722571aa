"""What the runner finds out for itself, from the processes of the fleet and not from the service's API."""
